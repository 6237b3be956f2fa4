package node

import "github.com/quarrystone/steadyhand/internal/store"

// populateAhead takes a growing store's page faults off the loop: in a virtual machine, one can
// last milliseconds. Call stop after the store's last write, and before closing it.
func populateAhead(st *store.Store) (stop func()) {
	regions, done := make(chan []byte, 4), make(chan struct{})
	st.MapAhead(func(region []byte) {
		select {
		case regions <- region:
		default: // the loop will take this region's faults itself
		}
	})
	go func() {
		defer close(done)
		for region := range regions {
			store.Populate(region)
		}
	}()
	return func() {
		st.MapAhead(nil)
		close(regions)
		<-done
	}
}
