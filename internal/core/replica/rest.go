package replica

// A rest says which events need not wake the loop, because they would only wait for the next Step that it has planned.
// It holds until that Step, or until any other event.
type rest struct{ calls, batches bool }

// CallsCanWait reports whether writes and linearizable reads would only wait, if they were submitted before the next Step.
func (r *Replica) CallsCanWait() bool { return r.rest.calls }

// BatchesCanWait is the same for peers' messages with a batch, or a copy of one.
func (r *Replica) BatchesCanWait() bool { return r.rest.batches }

// CallsGathered says that the calls just submitted have waited for one another already, so the next Step may forward them.
func (r *Replica) CallsGathered() { r.frontend.EndSpacing() }

// planRest ends a Step. It asks for another by the time that whatever waits is of use.
func (r *Replica) planRest() {
	r.rest.calls = !r.due(r.frontend.GathersUntil())
	if r.raft.Leads() {
		r.rest.batches = !r.due(r.nextEntryAt())
		return
	}
	_, needsCopy := r.filler.WaitingSince()
	r.rest.batches = !needsCopy
}
