// Package intact stops a process that finds its own memory damaged, as by a flipped bit or a bad page of the overflow file.
//
// A failed check panics with a Damage, so that no caller can go on to send, save or act on the bytes. A replica then starts
// its process again, which reads the data folder: see node.Config.Restart. Nothing is repaired in place, since memory that has
// failed once cannot be trusted where it has no checksum.
package intact

// A Damage names what has failed its check. It never holds users' keys or values.
type Damage string

func (d Damage) Error() string {
	return string(d) + " was damaged in memory; check this machine's memory, and its disk if the state did not fit the memory"
}

// Require panics unless a check has passed. No input may be able to fail a check, or one command could stop every replica.
func Require(passed bool, what Damage) {
	if !passed {
		panic(what)
	}
}
