package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// applyingName is the file in the data folder that holds an encoded application.
const applyingName = "applying"

// An application is what the store is in the middle of. Its Place is zero between entries.
type application struct {
	Place     store.Place
	Op        uint64
	BodyBytes uint64
}

const applicationBytes = 5 * 8

func (a application) encode(b []byte) {
	for i, n := range [...]uint64{a.Place.Index, a.Place.Term, a.Place.Position, a.Op, a.BodyBytes} {
		binary.LittleEndian.PutUint64(b[8*i:], n)
	}
}

func (a application) String() string {
	if a.Place.Position == 0 {
		return fmt.Sprintf("entry %d, outside any command", a.Place.Index)
	}
	return fmt.Sprintf("command %d of entry %d (%v, %d bytes); if that happens at every start, see steadyhand snapshot salvage --without %v",
		a.Place.Position, a.Place.Index, api.Op(a.Op), a.BodyBytes, a.Place)
}

// A culpritTracker knows what the store is applying, so that a replica can say what killed it.
//
// A process that is killed for its memory has no last words. So the tracker also keeps its knowledge in
// a mapped file, which the kernel saves, and the next run reads. A write to that can wait for the disk, so
// it is used only for the entries that were in the log at the start, before the replica serves. That is
// enough: a command that kills every time is replayed at the next start, and kills again.
//
// It belongs to whichever goroutine owns the store.
type poisonTracker struct {
	path    string
	out     io.Writer // not the log, whose queue would die with the process
	before  func(*api.Command)
	current application

	lastReplayed uint64
	mapped       []byte
	gaveUp       bool
	wasAbsent    bool // the file, when this run began
}

func newCulpritTracker(cfg Config, out io.Writer) *poisonTracker {
	return &poisonTracker{
		path: filepath.Join(cfg.DataDir, applyingName), out: out, before: cfg.BeforeCommand,
		lastReplayed: math.MaxUint64,
	}
}

// NameCulprits tracks a store that is replayed outside any replica, in a file at path that outlasts only a kill.
// The function that it returns must be deferred.
func NameCulprits(st *store.Store, path string, out io.Writer, before func(*api.Command)) (stop func()) {
	t := &poisonTracker{path: path, out: out, before: before, lastReplayed: math.MaxUint64}
	t.reportLastRun()
	st.Observe(t.observe)
	return func() {
		t.close()
		_ = os.Remove(path) // There is none if nothing was applied.
	}
}

// reportLastRun says what the previous run was applying when it ended, if that is known.
func (t *poisonTracker) reportLastRun() {
	var last application
	data, err := os.ReadFile(t.path)
	t.wasAbsent = os.IsNotExist(err)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &last)
	}
	if err == nil && last.Place.Index != 0 {
		fmt.Fprintf(t.out, "steadyhand: the previous run ended while applying %v\n", last)
	}
}

// observe is for store.Observe.
func (t *poisonTracker) observe(p store.Place, c *api.Command) {
	replaying := max(p.Index, t.current.Place.Index) <= t.lastReplayed
	t.current = application{p, uint64(c.GetOp()), uint64(len(c.GetBody()))}
	if replaying && !t.gaveUp {
		t.save()
	}
	if c != nil && t.before != nil {
		t.before(c)
	}
}

// save makes the file only when it is first needed, since a new data folder must be empty.
func (t *poisonTracker) save() {
	var err error
	if t.mapped == nil {
		t.mapped, err = mapZeros(t.path, applicationBytes)
	}
	if err == nil {
		err = t.writeMapped()
	}
	if err != nil {
		fmt.Fprintf(t.out, "steadyhand: if this run is killed, the next cannot say what it was applying: %v\n", err)
		t.gaveUp = true
		_ = os.Remove(t.path) // It may name a command that has since ended well.
	}
}

// leaveNoTrace removes the file if loading made it, since the replica may yet prove unable to join.
func (t *poisonTracker) leaveNoTrace() {
	if t.wasAbsent && t.mapped != nil {
		_ = syscall.Munmap(t.mapped) // It fails only for memory that is not mapped.
		t.mapped = nil
		_ = os.Remove(t.path) // If it stays, it names nothing.
	}
}

// writeMapped turns a fault into an error. A copy-on-write file system needs room
// again each time that it has saved the page, and raises a signal if there is none.
func (t *poisonTracker) writeMapped() (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("%s cannot be written: the disk is full, or has failed", t.path)
		}
	}()
	t.current.encode(t.mapped)
	return nil
}

func mapZeros(path string, size int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	var mapped []byte
	// A full disk fails this write with an error, where it would fail one to the mapping with a signal.
	_, err = file.Write(make([]byte, size))
	if err == nil {
		mapped, err = syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	return mapped, errors.Join(err, file.Close())
}

// reportEnd must be deferred by the goroutine that applies, so that it runs during a panic.
func (t *poisonTracker) reportEnd() {
	if t.current.Place.Index != 0 {
		fmt.Fprintf(t.out, "steadyhand: this run is ending while applying %v\n", t.current)
	}
}

// close includes reportEnd.
func (t *poisonTracker) close() {
	t.reportEnd()
	if t.mapped != nil {
		_ = syscall.Munmap(t.mapped) // It fails only for memory that is not mapped.
	}
}
