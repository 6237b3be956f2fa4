package ports

import (
	"io"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// refuseVersion tells a client that it speaks another version of the native protocol.
func refuseVersion(conn net.Conn, greeting []byte) {
	defer conn.Close()
	last := len(api.Preface) - 1
	err := status.Errorf(codes.FailedPrecondition, "steadyhand: the client speaks version %q of the native protocol, and this replica only version %q",
		greeting[last:], api.Preface[last:])
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = conn.Write(api.AppendFrame(nil, api.Kind_KIND_GOODBYE, api.NewFailure(err)))
	_, _ = io.Copy(io.Discard, conn) // closing with input unread could lose the answer
}
