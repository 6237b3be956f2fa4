package lessor

import "github.com/quarrystone/steadyhand/internal/core/store/codec"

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

// HolderOf returns the holder of a lease. One that was granted before version.LeaseHolders has none.
func (l *Lessor) HolderOf(lease int64) (_ Holder, found bool) {
	encoded := l.Holder(lease)
	return decodeHolder(encoded), encoded != ""
}

func decodeHolder(encoded string) Holder {
	d := codec.NewDecoder([]byte(encoded))
	return Holder{User: string(d.Blob()), Client: string(d.Blob())}
}

// RecordHolder notes who has been granted a lease. It copies the names.
func (l *Lessor) RecordHolder(lease int64, user, client []byte) {
	encoded := make([]byte, 0, 2*(2+maxHolderName))
	for _, name := range [...][]byte{user, client} {
		encoded = codec.AppendBlob(encoded, name[:min(len(name), maxHolderName)])
	}
	l.SetHolder(lease, string(encoded))
}

func (l *Lessor) holdersBytes(overhead int) int {
	count, bytes := l.Holders()
	return bytes + count*overhead
}

// HoldersStages encode the holders as they are now.
func (l *Lessor) HoldersStages() codec.Stages {
	count, _ := l.Holders()
	head := codec.AppendNumbers(nil, int64(count))
	leases, next := l.Snapshot(), 0
	return codec.Stages{codec.BytesStage(&head), func(b []byte, limit int) (_ []byte, done bool) {
		for ; next < leases.Len() && len(b) < limit; next++ {
			if encoded := leases.HolderAt(next); encoded != "" {
				b = codec.AppendBlob(codec.AppendNumbers(b, leases.At(next).ID), []byte(encoded))
			}
		}
		return b, next == leases.Len()
	}}
}

// ImportHolders reads what HoldersStages wrote, once the leases have been imported.
func (l *Lessor) ImportHolders(d *codec.Decoder) {
	for range d.Count() {
		l.SetHolder(d.Int(), string(d.Blob()))
	}
}
