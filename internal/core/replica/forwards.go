package replica

import (
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// forwards remembers the latest batch that each peer's frontend has forwarded to this replica.
type forwards struct{ latest group.PerPeer[wire.BatchID] }

// accept notes a forwarded batch, and reports whether it may be logged.
//
// A batch that was sent in an earlier epoch may not, since it was meant for another history. Nor may a possible duplicate,
// once there are users. Its frontend may have refused a token on the strength of the only copy that it sent, and a
// second copy would run if authentication were off by then. A frontend sends again whatever is dropped in error.
func (f *forwards) accept(v group.View, p *group.Peer, m *wire.Message) bool {
	id, latest := wire.BatchID{Incarnation: m.Boot, Number: wire.EncodedBatch(m.Forward).ID().Number}, f.latest.Of(p)
	mayRepeat := m.Boot != p.Incarnation || m.ToBoot != v.Incarnation() || id.Incarnation == latest.Incarnation && id.Number <= latest.Number
	if !mayRepeat {
		*latest = id
	}
	return (!mayRepeat || v.Store.Auth == nil) && m.Lineage.GetTerm() >= v.Epoch()
}
