package linkowner

import "github.com/quarrystone/steadyhand/internal/base/wire"

// ClassOf returns the class of a message to a peer.
func ClassOf(lane wire.Lane, m *wire.Message) Class {
	switch {
	case lane != wire.Bulk:
		return Quorum
	case m.Padding != nil || m.Piece.GetSpare():
		return Spare
	}
	return CatchUp
}
