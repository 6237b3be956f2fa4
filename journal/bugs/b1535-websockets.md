# B1535: JSON streams over a WebSocket got 501

**How it showed.** Vitastor's monitor watches in no other way. It had been left out on purpose.

**Fix.** `github.com/coder/websocket` does the protocol. The socket stands in for a request's body and its writer, inside the handler that all JSON calls use. So the origin, the host, the credential,
the size of a message, the charge for memory and the limits on stalls are the same code. A token may also follow `Bearer` in the subprotocols, as on etcd.

etcd's own wrapper was read and not used. It reads each message whole before anything is charged, accepts every origin, and takes a token from a cookie, which any page's request would carry.

What a WebSocket needed beyond that:

- A stranger's pings and empty frames never reach the body, so its raw bytes are paced.
- Nobody would read on after a bad request, and so nobody would notice the client's leaving. The socket is closed, with the error as its reason.
- The count of a request's header lines began again when its connection was taken over.
- Some libraries send the server's own address as their origin. That is allowed for an IP address or `localhost`, which no page can rebind.

**Tests.** `steadyhand.TestJSONCallsWorkOverAWebSocket` and `steadyhand.TestAWebSocketNeedsTheSameCredentialAsOtherCalls`.
