# B306: a revoked certificate connected while the replica's own failed to reload

**How it showed.** A replica had a new certificate and still its old key. A client that was revoked meanwhile went on connecting.

**Cause.** All TLS files were one set, which was taken or left whole. Open connections were never checked again either, and a relay read `--cacert` once.

**Fix.** Own certificates, authorities and lists each keep their last good value (`secure/reload.go`). A relay calls replicas through the same code.
One reading after any change, every open connection is checked against the lists and the authorities' keys; the delay keeps a half-written bundle from costing connections.
A full verification was rejected: it costs a signature for each connection, and would cut those whose certificates had merely expired at an unrelated reload.

Connections are listed by weak pointers, because some owners close only the socket beneath. They are shut down, not closed, because a poller may hold the descriptor.

**Tests.** `secure.TestAnUnusableFileHoldsBackNoOther` and `TestOpenConnectionsAreCheckedAgain`.
