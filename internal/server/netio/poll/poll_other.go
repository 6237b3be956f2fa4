//go:build !linux

package poll

import "net"

// A Poller is always nil here.
type Poller[C any] struct{}

func New[C any](func(C, Input)) *Poller[C] { return nil }
func (*Poller[C]) Add(*Socket, C) bool     { return false }
func (*Poller[C]) Remove(*Socket)          {}
func (*Poller[C]) Mute(*Socket, bool)      {}
func (*Poller[C]) ReadLessWhenSlow(bool)   {}
func (*Poller[C]) isBehind() bool          { return false }
func (*Poller[C]) gatherFor(Gatherer)      {}
func (*Poller[C]) Run()                    {}
func (*Poller[C]) Close()                  {}

func NewSocket(net.Conn) *Socket    { return nil }
func (*Socket) TryWrite([]byte) int { return 0 }
func (*Socket) TryRead([]byte) int  { return 0 }
func (*Socket) Unacknowledged() int { return 0 }
func (*Socket) CapBackoff()         {}
func giveWay(int)                   {}
