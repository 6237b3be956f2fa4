package wire

// Calls counts a batch's commands and renewals.
func (b *Batch) Calls() int {
	n := len(b.GetCommands())
	for _, set := range b.GetRenewals() {
		n += len(set.Leases)
	}
	return n
}
