package wal

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func FuzzRecord(f *testing.F) {
	entry := &raftpb.Entry{Index: new(uint64(4)), Term: new(uint64(2)), Data: []byte("data")}
	f.Add(appendRecord(nil, Record{&Position{3, 1}, []*raftpb.Entry{entry}, &State{2, 1, 3, true, true}}))
	f.Add(appendOpening(nil, opening{previous: 1}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if o, err := decodeOpening(b); err == nil && !bytes.Equal(appendOpening(nil, o), b) {
			t.Errorf("%+v encodes differently", o)
		}
		if r, err := decodeRecord(b); err == nil && (!bytes.Equal(appendRecord(nil, r), b) || recordBytes(r) != int64(len(b))) {
			t.Errorf("%+v encodes differently", r)
		}
	})
}

func FuzzFrame(f *testing.F) {
	for _, n := range []int{1, 449, 480, 481, 984, 3000} {
		f.Add(bytes.Repeat([]byte{1}, n), uint16(0))
	}
	f.Fuzz(func(t *testing.T, payload []byte, offset uint16) {
		at := int64(offset)
		b := appendFrame(nil, 99, 5, at, payload[:len(payload)/3], nil, payload[len(payload)/3:])
		got, err := readFrame(bytes.NewReader(b), 99, at, at+int64(len(b)))
		if err != nil || !bytes.Equal(got.payload, payload) || int64(len(b)) > maxFrameBytes(int64(len(payload))) {
			t.Errorf("%d bytes of frame gave %+v, %v", len(b), got, err)
		}
	})
}

// FuzzSegment checks that recovery survives any file, and leaves a clean log.
func FuzzSegment(f *testing.F) {
	mem := vfs.NewMem()
	newWriter(f, mem, 2<<10, 300).commit(f, 3)
	file, err := mem.Open(segmentName(1))
	must(f, err)
	seed := make([]byte, 2<<10)
	file.ReadAt(seed, 0)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		mem := vfs.NewMem()
		file, _ := mem.Create(segmentName(1))
		file.WriteAt(b, 0)
		if _, err := Inspect(mem, testOwner, 0); err != nil {
			return
		}
		_, first, _ := recoverLog(t, mem, 2<<10, 0)
		if _, second, damage := recoverLog(t, mem, 2<<10, 0); first != second || damage != nil {
			t.Errorf("recovered %d entries, then %d with %q", first, second, damage)
		}
	})
}
