# B9: a hedge's error was taken for the write's result

**Found by** independent tests of the Go client, of the relay, and of recorded histories.

**How it showed.** On a healthy cluster, a delete with over 2 MiB of `prev_kv` removed its keys and failed with
`ErrResultDropped`. While replicas differed in `--max-request-bytes`, a write that ran was called too large.

**Cause.** The client and the relay ended a call on its first final answer. A large answer is late, so the call was
hedged, and the second replica, which keeps only a stub, answered first.

**Fix.** `api.Inconclusive` lists the errors that speak for one copy only: result dropped, forgotten, too large. After one,
no further copy is sent, and the call waits for those that are out. If one of them may have run, "too large" becomes an
unknown outcome. Of the same kind: a large answer makes its replica look slow, and the client could close the
connection that was bringing it. It now keeps that connection (`routing.Router.Keep`).

**Cost.** Such an error waits for the call's other copy: up to 5 s if that went to a frozen replica.

**Test.** `TestOneCopysErrorDoesNotSpeakForAnother`, in `client` and in `relay`.
