# B195: `client.New` ignored `Client.Password`, and emptied `Client.Username`

**Found by** an independent test of the clients.

**How it showed.** A program changed its password, and set `cli.Password` to the new one, as it can with `clientv3.New`. Its next put failed with "authentication failed".

**Cause.** The client hid the name and the password from `clientv3`, so that it would not log in by itself at a replica that may be slow, and kept its own copy.

**Fix.** The two fields are set, and every login reads them. `clientv3` therefore logs in before each gRPC stream, and that login goes through the router, hedged like the others. It replaces the one that the client made there itself.

**Cost.** None. A program's own `cli.Authenticate` with the client's name and password now uses the native protocol.

**Test.** `client.TestAProgramMayChangeItsClientsPassword`, which fails without the fix.
