package relay

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
)

// B1220. The stranger has most of the endpoints, and answers first. The relay's own cluster answers just within the documented time.
func TestARelayChoosesNoClusterWhileItsEndpointsDisagree(t *testing.T) {
	const ours = "ours:1"
	member := func(id uint64, address string) *api.Member {
		return &api.Member{Id: id, ClientUrls: []string{"http://" + address}}
	}
	strangers := []*api.Member{member(1, "a:1"), member(2, "b:1"), member(3, "c:1")}
	for lateBy, slow := range map[time.Duration][]uint64{240 * time.Millisecond: nil, 24 * time.Millisecond: {1}} {
		notices := map[string]*api.Notice{
			"b:1": {Serving: true, ClusterId: 7, Leader: 2, MemberId: 2, Members: strangers, Slow: slow},
			"c:1": {Serving: true, ClusterId: 7, Leader: 2, MemberId: 3, Members: strangers, Slow: slow},
			ours:  {Serving: true, ClusterId: 8, Leader: 4, MemberId: 4, Members: []*api.Member{member(4, ours)}},
		}
		connect := func(_ context.Context, target string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			go func() {
				if target == ours {
					time.Sleep(lateBy)
				}
				for err := error(nil); err == nil; time.Sleep(time.Second) {
					_, err = far.Write(api.AppendFrame(nil, api.Kind_KIND_NOTICE, notices[target]))
				}
			}()
			return near, nil
		}
		for range 5 { // It dials its endpoints in a random order.
			synctest.Test(t, func(t *testing.T) {
				r, err := New(Config{Endpoints: []string{"b:1", "c:1", ours}, Log: slog.New(slog.DiscardHandler)})
				if err != nil {
					t.Fatal(err)
				}
				ctx, stop := context.WithCancel(dial.WithFunc(t.Context(), connect))
				defer time.Sleep(2 * time.Second) // until each replica has found its connection closed
				defer stop()
				go r.Run(ctx)
				for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(tickEvery / 4) {
					if s, _ := r.Status(); s.Serving {
						t.Fatalf("late by %v, the relay serves cluster %d", lateBy, s.ClusterID)
					}
				}
				if s, _ := r.Status(); !strings.Contains(s.Waiting, "different clusters") {
					t.Errorf("late by %v, the relay says %q", lateBy, s.Waiting)
				}
			})
		}
	}
}
