package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"syscall"

	"github.com/quarrystone/steadyhand/internal/node"
)

// restartVariable is the environment variable in which a replica's process leaves a restartNote for the next.
const restartVariable = "STEADYHAND_RESTART"

type restartNote struct {
	Damage  node.MemoryDamage
	DataDir string
}

// restartOnDamage lets a replica whose memory is damaged run this program again, with the same arguments and process ID.
// So it needs no supervisor, and gets all its memory afresh.
func restartOnDamage(ctx context.Context, cfg *node.Config) error {
	note := restartNote{DataDir: cfg.DataDir}
	if text := os.Getenv(restartVariable); text != "" {
		if err := json.Unmarshal([]byte(text), &note); err != nil {
			return fmt.Errorf("%s is only for the program's own use: %w", restartVariable, err)
		}
	}
	if note.DataDir != cfg.DataDir { // as when the configuration came from a pipe, which is now empty
		return fmt.Errorf("%w; this replica cannot restart itself, since its settings no longer name %s", note.Damage.Last, note.DataDir)
	}
	cfg.Damage = note.Damage
	cfg.Restart = func(damage node.MemoryDamage) {
		if ctx.Err() != nil {
			return // It has been told to stop, which the next process would not know.
		}
		note.Damage = damage
		fmt.Fprintln(os.Stderr, "steadyhand: this replica cannot restart itself:", execSelf(note))
	}
	return nil
}

// execSelf returns only if it fails.
func execSelf(note restartNote) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	if err := os.Setenv(restartVariable, string(text)); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
