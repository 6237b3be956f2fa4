// Package attack runs a well-behaved, checked load beside one hostile client after another, and
// measures what each does to the others. Every attack gets a fresh cluster on loopback, with
// authentication on, and a process of its own, so that its garbage does not delay the load.
package attack

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/node/heap"
)

// PerformCommand is the subcommand of lab that must call Perform.
const PerformCommand = "attacker"

// A target is what an attacker connects to.
type target int

const (
	theLeader target = iota
	aRelay           // which the well-behaved load uses too
)

type attack struct {
	name    string
	prepare func(context.Context, *attacker) error // before the load begins; it may be nil
	run     func(context.Context, *attacker)
	target  target
	flags   []string                 // for the replicas
	quotas  []*api.Quota             // set before it prepares
	adjust  func(*scenario.Scenario) // changes a copy of the load; it may be nil
	// expected, if not empty, is what the attacker must meet with, or the trial shows nothing.
	expected string
}

// attacks begins with none at all, to compare the others with. docs/internals/testing.md describes them.
var attacks = []attack{
	{name: "none", run: func(context.Context, *attacker) {}},
	{name: "copy-values", prepare: storeLarge, run: copyValues},
	{name: "nested-reads", prepare: storeLarge, run: nestReads},
	{name: "deleted-keys", prepare: storeAndDelete, run: countDeleted},
	{name: "crowded-lease", prepare: storeOnOneLease, run: putOnCrowdedLease},
	{name: "copies-under-limit", prepare: storeLarge, run: copyJustUnder},
	{name: "visits-under-limit", prepare: storeMany, run: visitJustUnder},
	{name: "huge-delete", prepare: storeHugeRange, run: deleteHugeRange, expected: "1 OK"},
	{name: "fragmentation", run: fragment},
	{name: "watch-fan-out", prepare: storeLarge, run: fanOut},
	{name: "sessions", run: openSessions},
	{name: "kept-results", prepare: storeLarge, run: hoardResults},
	{name: "greedy-team", run: takeAll, quotas: teamQuotas},
	{name: "greedy-team-relay", run: takeAll, quotas: teamQuotas, target: aRelay},
	{name: "full-store", run: fillAndTakeAll, flags: []string{"--quota-backend-bytes", "64MiB"}, adjust: withoutGrowth},
	{name: "forged-headers", run: forgeHeaders},
	{name: "anon-wide-txns", run: checkDuplicates},
	{name: "anon-repeated-fields", run: repeatFields},
	{name: "anon-watch-creates", run: createWatches},
	{name: "anon-watch-streams", run: holdWatchStreams},
	{name: "anon-pinned-frames", run: pinFrames},
	{name: "anon-health-watches", run: pinHealthWatches},
	{name: "anon-idle-calls", run: holdCalls},
	{name: "anon-unfinished", run: holdBytes},
	{name: "anon-json", run: inflateJSON},
	{name: "anon-relay-logins", run: guessPasswords, target: aRelay},
}

// Names lists the attacks.
func Names() (names []string) {
	for _, a := range attacks {
		names = append(names, a.name)
	}
	return names
}

func find(name string) (attack, error) {
	for _, a := range attacks {
		if a.name == name {
			return a, nil
		}
	}
	return attack{}, fmt.Errorf("there is no attack %q, only: %s", name, strings.Join(Names(), ", "))
}

// Options describe a run.
type Options struct {
	Program     string             // this one, for the replicas, the relay and the attackers
	Load        *scenario.Scenario // its Seconds are those of each attack
	BudgetBytes int64              // each replica's
	MaxP99      time.Duration
	Dir         string // in which temporary folders are made
}

// An outcome is what one attack did.
type outcome struct {
	bystanders meter.Summary // of the commands that were due during the attack
	elections  uint64
	finished   bool  // or else the elections were not counted
	peakBytes  int64 // of the replica that had the most resident
	violations int
	attacker   string // what it met with
}

func (r outcome) complaints(o Options) (list []string) {
	if r.violations > 0 {
		list = append(list, "WRONG ANSWERS")
	}
	if r.bystanders.Failed > 0 {
		list = append(list, "failures")
	}
	if r.bystanders.P99 > o.MaxP99 {
		list = append(list, "slow")
	}
	if r.elections > 0 {
		list = append(list, "leader")
	}
	if r.peakBytes > o.BudgetBytes {
		list = append(list, "memory")
	}
	return list
}

// Run makes the named attacks in turn, and ends with a table of them. It returns an error if any did harm.
func Run(ctx context.Context, names []string, o Options, out io.Writer) error {
	if err := o.Load.Validate(); err != nil {
		return err
	}
	var chosen []attack
	for _, name := range names {
		a, err := find(name)
		if err != nil {
			return err
		}
		chosen = append(chosen, a)
	}
	// Each collection would stop all the clients together, so there is room for a whole trial's garbage.
	const garbagePerCommand, leastGarbage, mostGarbage = 6 << 10, 64 << 20, 4 << 30
	commands := o.Load.Rate * (lead + o.Load.Seconds.Duration()).Seconds()
	heap.ManageWarm(ctx, int(min(leastGarbage+commands*garbagePerCommand, mostGarbage)))

	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nattack\tp50 ms\tp99 ms\tfailed\telections\tMiB of %d\tverdict\tthe attacker\n",
		o.BudgetBytes>>20)
	var harmful []string
	for _, a := range chosen {
		fmt.Fprintln(out, time.Now().Format(time.TimeOnly), a.name)
		r, err := try(ctx, a, o, out)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		complaints := r.complaints(o)
		if err != nil {
			fmt.Fprintln(out, err)
			complaints = append(complaints, "error above")
		}
		if a.expected != "" && r.attacker != a.expected {
			complaints = append(complaints, "not carried out")
		}
		verdict := "ok"
		if len(complaints) > 0 {
			verdict = strings.Join(complaints, ", ")
			harmful = append(harmful, a.name)
		}
		elections := "?"
		if r.finished {
			elections = fmt.Sprint(r.elections)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%d\t%s\t%s\n", a.name, millis(r.bystanders.P50),
			millis(r.bystanders.P99), r.bystanders.Failed, elections, r.peakBytes>>20, verdict, r.attacker)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if len(harmful) > 0 {
		return fmt.Errorf("FAILED: %s", strings.Join(harmful, ", "))
	}
	return nil
}

func millis(d time.Duration) string {
	if d == meter.Never {
		return "never"
	}
	return fmt.Sprintf("%.1f", d.Seconds()*1000)
}
