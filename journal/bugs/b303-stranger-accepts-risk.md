# B303: a stranger accepts the risk where the users are lost

**How it showed.** Two of three disks were emptied, and the third member was down. A caller with no credential ran `accept-risk`, got an empty cluster
with authentication off, and took a lock that was held.

**Cause.** The command asked for root by the users that the members present knew, and they knew none. No rule about users can help there.

| Option | Why not |
|---|---|
| Take the command only from loopback | Any user of the machine passes, and so does everyone behind a local proxy. |
| A secret that the replica keeps in its folder | It must be written at a start, even on a full disk. Whoever can read the folder, or a copy of it, has it. |
| The caller writes a secret into a file there | A file that root makes is closed to the replica's user, and one that is open to all gives the secret away. |
| A Unix socket in the folder | A further listener, and a limit of about 100 bytes on the path. |

**Fix.** The caller makes an empty file, named by the SHA-256 of a random secret, and sends the secret. The replica looks for that name. It proves leave to write,
with which one could replace the data anyway. The replica keeps nothing, and a file that a killed command leaves behind is of no use to anyone.
Root's credential is still needed where users are known. The command also asks first, and looks at the cluster again after the answer.

At first the caller had to name the folder, which changed the signature of `client.AcceptRisk`, and programs stopped compiling for no gain. The replica now says where its folder is.

**Test.** `steadyhand.TestAcceptRiskTakesAMembersFolderAndConsent`.
