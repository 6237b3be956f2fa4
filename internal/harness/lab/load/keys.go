package load

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// A key's top four bits say what it is for.
const (
	dataKeys checker.Key = iota << 28
	counterKeys
	resourceKeys // one for each lock, written only by its holder
	watchedKeys
	lockKeys
	witnessKeys // attached to leases that are abandoned at once
	meetingKeys // by which the generators of one experiment wait for each other
	jobKeys     // each is created once and deleted once
)

const (
	counters   = 64
	locks      = 128
	watched    = 8
	listLength = 20

	idBytes    = 8
	smallValue = 32 // the size of every value outside dataKeys and jobKeys
	noiseBytes = 8 << 20
)

func (g *Generator) name(key checker.Key) string {
	return fmt.Sprintf("%s%08x", g.Prefix, uint32(key))
}

// number is the inverse of name.
func (g *Generator) number(name []byte) (checker.Key, bool) {
	digits, prefixed := strings.CutPrefix(string(name), g.Prefix)
	n, err := strconv.ParseUint(digits, 16, 32)
	return checker.Key(n), prefixed && err == nil
}

// newNoise is the same on every machine, so each can verify the others' values.
func newNoise() []byte {
	noise := make([]byte, noiseBytes+1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it cannot fail
	return noise
}

func (g *Generator) filler(key checker.Key, id uint64) []byte {
	size := smallValue
	if key < counterKeys || key >= jobKeys {
		size = g.Scenario.ValueBytes
	}
	return g.noise[id*0x9e3779b97f4a7c15>>32%noiseBytes:][:size-idBytes]
}

// newID returns a number that no generator of this experiment has used.
func (g *Generator) newID() uint64 { return uint64(g.Part)<<48 | g.lastID.Add(1) }

// value is the ID followed by noise that the ID chooses, so that any damage shows.
func (g *Generator) value(key checker.Key, id uint64) string {
	var value strings.Builder
	filler := g.filler(key, id)
	value.Grow(idBytes + len(filler))
	value.Write(binary.BigEndian.AppendUint64(make([]byte, 0, idBytes), id))
	value.Write(filler)
	return value.String()
}

// idOf is the inverse of value. It records a value that no generator wrote, and returns 0.
func (g *Generator) idOf(key checker.Key, kv *mvccpb.KeyValue) uint64 {
	if len(kv.Value) >= idBytes {
		if id := binary.BigEndian.Uint64(kv.Value); bytes.Equal(kv.Value[idBytes:], g.filler(key, id)) {
			return id
		}
	}
	g.garbled("%s at revision %d holds %d bytes that nobody wrote", kv.Key, kv.ModRevision, len(kv.Value))
	return 0
}

func (g *Generator) garbled(format string, args ...any) {
	g.Record(checker.Op{Kind: checker.Garbled, Note: fmt.Sprintf(format, args...)})
}
