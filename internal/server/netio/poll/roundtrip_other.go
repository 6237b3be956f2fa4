//go:build !linux

package poll

import "time"

// RoundTrip is not known here.
func (*Socket) RoundTrip() (trip, age time.Duration) { return 0, 0 }
