# B916: a revoked certificate wrote through a relay

**Found by** a check of the manual, which then only gained a warning, and again by an independent test of access.

**How it showed.** Every replica had revoked a certificate. It still wrote through a relay that had no `--client-crl-file`.

**Cause.** TLS ends at the relay, which checked only its own list.

**Fix.** A notice names the replica's lists by a digest. A relay that checks certificates asks for lists that it lacks, holds its port to those of all its replicas, and closes the connections that they revoke.
It does not begin to use a link before that, so a restart opens no gap. It offers the same lists to relays behind it.

To send the certificate's serial number with each command was rejected. It would miss a client that has a revoked certificate and a token, a cluster without users, and open watches.

**Cost.** Ten bytes in each notice, if there is a list. Any client with a good certificate can fetch the lists, once for each connection and edition. Both the relay and a replica must have the fix.

**Test.** `steadyhand.TestARelayRefusesACertificateThatTheReplicasHaveRevoked`.

**An independent attempt to break it** found nothing, with lists of up to 400,000 entries, and with a relay that started beside a paused replica.
