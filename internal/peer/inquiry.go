package peer

import (
	"context"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// Inquire asks whoever is at one of the addresses which cluster it is of. The transport need not be running.
func (t *Transport) Inquire(ctx context.Context, addresses []string) (*wire.Hello, error) {
	socket, address, err := t.dialAny(ctx, addresses, nil)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	_, answer, err := t.exchange(ctx, socket, address, &wire.Hello{Inquiry: true}, nil)
	return answer, err
}

func (t *Transport) answerInquiry(l *link) error {
	answer := &wire.Hello{ClusterId: t.cfg.ClusterID, From: t.cfg.ID, Roster: t.Roster()}
	if t.cfg.Greet != nil {
		t.cfg.Greet(answer)
	}
	return writeHello(l, answer)
}
