package frontend

// AbandonWrites ends every write as if it had timed out, so that none is sent again. Sets of renewals may stay.
func (f *Frontend) AbandonWrites(v View) {
	for _, c := range f.calls.byIdentity {
		for ; c != nil; c = c.duplicate {
			c.deadline = v.Now
		}
	}
	f.expiryAt, v.Stopping = v.Now, true
	f.ExpireWrites(v)
}
