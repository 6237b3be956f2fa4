package rollout

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"
)

// workersInAProcess keeps each process within ordinary limits on descriptors.
const workersInAProcess = 5000

// An assignment is the first thing that a process of workers reads. It answers with an empty Tally once all have joined.
// It then reads the last version of the setting, answers with its Tally, and ends.
type assignment struct {
	First, Count int
	Relays       []string
	CAFile       string
	LeaseTTL     time.Duration
}

// A fleet is the processes that run the workers.
type fleet struct{ processes []*process }

type process struct {
	cmd *exec.Cmd
	in  *json.Encoder
	out *json.Decoder
}

// start returns when every worker has joined. It must be followed by close, even if it fails.
func (f *fleet) start(ctx context.Context, cfg Config, caFile string, relays []string) error {
	for first := 0; first < cfg.Workers; first += workersInAProcess {
		cmd := exec.CommandContext(ctx, cfg.Binary, cfg.WorkersCommand...)
		cmd.Stderr = os.Stderr
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr); err != nil {
			return err
		}
		if err := cmd.Start(); err != nil {
			return err
		}
		p := &process{cmd, json.NewEncoder(in), json.NewDecoder(out)}
		f.processes = append(f.processes, p)
		if err := p.in.Encode(assignment{first, min(workersInAProcess, cfg.Workers-first), relays, caFile, cfg.LeaseTTL}); err != nil {
			return err
		}
	}
	return failure(f.collect())
}

func (f *fleet) tally(lastVersion int64) (Tally, error) {
	for _, p := range f.processes {
		if err := p.in.Encode(lastVersion); err != nil {
			return Tally{}, err
		}
	}
	return f.collect()
}

func (f *fleet) collect() (total Tally, _ error) {
	for _, p := range f.processes {
		var its Tally
		if err := p.out.Decode(&its); err != nil {
			return total, fmt.Errorf("a process of workers has failed: %w", err)
		}
		total.add(its)
	}
	return total, nil
}

func (f *fleet) close() {
	for _, p := range f.processes {
		_ = p.cmd.Process.Kill() // It may have ended.
		_ = p.cmd.Wait()
	}
}
