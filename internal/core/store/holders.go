package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

const (
	// maxHolderName is the length at which a user's name, and a client's, are cut off.
	maxHolderName = 96
	// What a holder takes beside those: in memory, and in an export.
	holderOverhead, holderPrefix = 32, 12
)

// A Holder is who was granted a lease. Both names are clients' text, and need not be UTF-8. The table keeps them as two blobs.
type Holder struct {
	User   string // empty if authentication was off
	Client string // as in api.HolderOf
}

// Holder returns that of a lease. One that was granted before version.LeaseHolders has none.
func (s *Store) Holder(lease int64) (_ Holder, found bool) {
	encoded := s.leases.Holder(lease)
	return decodeHolder(encoded), encoded != ""
}

func decodeHolder(encoded string) Holder {
	d := codec.NewDecoder([]byte(encoded))
	return Holder{User: string(d.Blob()), Client: string(d.Blob())}
}

// recordHolder is for the lease that the running command has been granted.
func (s *Store) recordHolder(lease int64) {
	if !s.runs(version.LeaseHolders) {
		return
	}
	user, _ := s.auth.Identify(s.running.GetCredential()) // The command was let in by it.
	encoded := make([]byte, 0, 2*(2+maxHolderName))
	for _, name := range [...][]byte{user.Name(), api.HolderOf(s.running.GetBody())} {
		encoded = codec.AppendBlob(encoded, name[:min(len(name), maxHolderName)])
	}
	s.leases.SetHolder(lease, string(encoded))
}

func (s *Store) holdersBytes(overhead int) int {
	count, bytes := s.leases.Holders()
	return bytes + count*overhead
}

// holdersStages encode the holders as they are now.
func (s *Store) holdersStages() codec.Stages {
	count, _ := s.leases.Holders()
	head := codec.AppendNumbers(nil, int64(count))
	leases, next := s.leases.Snapshot(), 0
	return codec.Stages{codec.BytesStage(&head), func(b []byte, limit int) (_ []byte, done bool) {
		for ; next < leases.Len() && len(b) < limit; next++ {
			if encoded := leases.HolderAt(next); encoded != "" {
				b = codec.AppendBlob(codec.AppendNumbers(b, leases.At(next).ID), []byte(encoded))
			}
		}
		return b, next == leases.Len()
	}}
}

func (s *Store) importHolders(d *codec.Decoder) {
	for range d.Count() {
		s.leases.SetHolder(d.Int(), string(d.Blob()))
	}
}
