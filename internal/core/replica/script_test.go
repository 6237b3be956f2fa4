package replica_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

var (
	traced     = flag.Bool("messages", false, "print the scripts' messages, and the replicas' logs")
	assertions = flag.Bool("assertions", true, "check the core's invariants in scripts")
	scriptSeed = flag.Uint64("script-seed", 0, "vary the scripts' boot numbers and timeouts")
)

// patience is how much simulated time a script waits for something that should happen.
const patience = 20 * time.Second

// TestScripts runs the files of testdata. Each block of a file is commands, a line of dashes, and all
// that those commands print. docs/internals/raft.md describes the commands, and says what each script is for.
func TestScripts(t *testing.T) {
	invariant.Enabled = *assertions
	t.Cleanup(func() { invariant.Enabled = true })
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newScript(t)
		datadriven.RunTest(t, path, func(_ *testing.T, block *datadriven.TestData) string {
			first := block.Cmd
			for _, arg := range block.CmdArgs {
				first += " " + arg.String()
			}
			return s.runBlock(first + "\n" + block.Input)
		})
	})
}

// A script drives one cluster, and collects what it prints.
type script struct {
	cluster
	output     strings.Builder
	unanswered map[*replica.Replica]int
}

func newScript(t testing.TB) *script {
	s := &script{unanswered: map[*replica.Replica]int{}}
	s.rand = rand.New(rand.NewPCG(*scriptSeed, 0))
	s.limits = replica.DefaultLimits()
	s.limits.BatchSpacing = 0 // so that a replica whose clock is stopped still takes calls
	s.limits.BusyProbeEvery = s.limits.IdleProbeEvery
	s.safety = safety{leaders: map[uint64]run{}, applied: map[uint64]commit{}, broken: map[string]bool{}}
	s.safety.report = s.print
	s.trace = func(format string, args ...any) {
		if *traced {
			t.Logf(format, args...)
		}
	}
	t.Cleanup(func() {
		for _, n := range s.nodes {
			n.store.Close()
		}
	})
	return s
}

func (s *script) print(format string, args ...any) { fmt.Fprintf(&s.output, format+"\n", args...) }

// runBlock returns what the commands print. A panic ends the block, and is printed too.
func (s *script) runBlock(text string) (output string) {
	s.output.Reset()
	defer func() {
		if cause := recover(); cause != nil {
			s.print("PANIC: %v", cause)
			s.trace("%s", debug.Stack())
		}
		output = s.output.String()
	}()
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		name, args, err := datadriven.ParseLine(line)
		must(err)
		if name == "" {
			continue
		}
		command := commands[name]
		if command == nil {
			panic("there is no command " + name)
		}
		s.trace("> %s", line)
		command(s, args)
		s.settle()
	}
	return ""
}

var commands = map[string]func(*script, arguments){
	"cluster":    (*script).startCluster,
	"add-member": (*script).addMember,
	"promote":    (*script).promote,
	"remove":     (*script).remove,

	"hold":    func(s *script, a arguments) { s.rules = append(s.rules, rule{a.filter(), hold}) },
	"drop":    func(s *script, a arguments) { s.rules = append(s.rules, rule{a.filter(), drop}) },
	"pass":    func(s *script, a arguments) { s.rules = append(s.rules, rule{a.filter(), pass}) },
	"isolate": (*script).isolate,
	"heal":    func(s *script, _ arguments) { s.rules = nil },
	"deliver": (*script).deliverHeld,
	"inject":  (*script).inject,
	"trickle": (*script).trickle,

	"restart":     each(func(n *node) { n.restartOn(n.disk) }),
	"wipe":        each(func(n *node) { n.restartOn(vfs.NewMem()) }),
	"roll-back":   each(func(n *node) { n.restartOn(n.savedDisk) }),
	"save-disk":   each(func(n *node) { n.savedDisk = n.disk.Clone() }),
	"hang-disk":   each(func(n *node) { n.diskHung = true }),
	"resume-disk": each(func(n *node) { n.diskHung = false }),
	"stop-clock":  each(func(n *node) { n.clockStopped = true }),
	"start-clock": each(func(n *node) { n.clockStopped = false }),
	"shut-down":   each(func(n *node) { n.replica.Stop() }),
	"accept-risk": each((*node).acceptRisk),
	"move-leader": (*script).moveLeader,

	"run":   (*script).runFor,
	"await": (*script).await,
	"elect": (*script).elect,

	"put":     (*script).put,
	"get":     (*script).get,
	"leaders": func(s *script, _ arguments) { s.list("leaders", (*node).leads) },
	"serving": func(s *script, _ arguments) { s.list("serving", func(n *node) bool { return n.status.Serving }) },
	"applied": (*script).printApplied,
	"held":    func(s *script, a arguments) { s.print("held: %d", s.countHeld(a.filter())) },
	"voters":  (*script).printVoters,
}

// arguments are bare words, and options of the form key=value or key=(one,two).
type arguments []datadriven.CmdArg

func (a arguments) words() (words []string) {
	for _, arg := range a {
		if len(arg.Vals) == 0 {
			words = append(words, arg.Key)
		}
	}
	return words
}

func (a arguments) option(key string) []string {
	for _, arg := range a {
		if arg.Key == key {
			return arg.Vals
		}
	}
	return nil
}

func (a arguments) number(key string, otherwise int) int {
	values := a.option(key)
	if values == nil {
		return otherwise
	}
	n, err := strconv.Atoi(values[0])
	must(err)
	return n
}

func (a arguments) filter() filter {
	f := filter{from: a.option("from"), to: a.option("to"), kinds: a.option("type")}
	fields := new(wire.Message).ProtoReflect().Descriptor().Fields()
	for _, kind := range f.kinds {
		if _, known := raftpb.MessageType_value[kind]; !known && fields.ByTextName(kind) == nil {
			panic("there is no type of message " + kind)
		}
	}
	return f
}

// each makes a command that acts on every replica that it names.
func each(do func(*node)) func(*script, arguments) {
	return func(s *script, a arguments) {
		for _, name := range a.words() {
			do(s.node(name))
		}
	}
}

func (n *node) restartOn(d *vfs.Mem) {
	n.crash()
	n.disk = d
	n.start()
}

// acceptRisk gives up the promise that what has been committed so far will last.
func (n *node) acceptRisk() {
	must(n.replica.AcceptRisk(nil, 0, n.now))
	n.c.safety.waived = true
}

func (s *script) startCluster(a arguments) {
	s.limits.RetainedLogBytes = a.number("tail-bytes", s.limits.RetainedLogBytes)
	s.limits.BatchBytes = a.number("batch-bytes", s.limits.BatchBytes)
	s.limits.WindowBytes = a.number("window-bytes", s.limits.WindowBytes)
	s.replacement = slices.Contains(a.words(), "replacement")
	s.unnamed = slices.Contains(a.words(), "unnamed")
	s.unmarked = slices.Contains(a.words(), "unmarked")
	if slices.Contains(a.words(), "far") {
		s.limits.DirectFrom = 0
	}
	s.found(a.number("size", 0))
	s.waitFor("the founding", func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.status.Serving })
	})
	s.runUntil(100*time.Millisecond, func() bool { return false }) // all hear that all are confirmed
}

// addMember asks the named replica to add the next machine, and starts that.
func (s *script) addMember(a arguments) {
	n := s.addNode()
	request := &pb.MemberAddRequest{PeerURLs: []string{"http://" + n.name + ":2380"}}
	request.IsLearner = slices.Contains(a.words(), "learner")
	s.submit(s.node(a.words()[0]), api.Op_OP_MEMBER_ADD, request, store.Write, func(answer service.Answer) {
		must(answer.Err)
		response := new(pb.MemberAddResponse)
		must(proto.Unmarshal(answer.Body, response))
		n.id = response.Member.ID
	})
	s.waitFor("the new member", func() bool { return n.id != 0 })
	n.start()
}

// promote asks the first named replica to give the second its vote.
func (s *script) promote(a arguments) {
	asked, learner := s.node(a.words()[0]), s.node(a.words()[1])
	request := &pb.MemberPromoteRequest{ID: learner.id}
	s.submit(asked, api.Op_OP_MEMBER_PROMOTE, request, store.Write, func(answer service.Answer) {
		s.print("%s: promote %s: %s", asked.name, learner.name, describe(answer, "acknowledged"))
	})
}

// remove asks the first named replica to remove the second, and waits for the answer.
func (s *script) remove(a arguments) {
	asked, member := s.node(a.words()[0]), s.node(a.words()[1])
	answered := false
	s.submit(asked, api.Op_OP_MEMBER_REMOVE, &pb.MemberRemoveRequest{ID: member.id}, store.Write, func(answer service.Answer) {
		s.print("%s: remove %s: %s", asked.name, member.name, describe(answer, "acknowledged"))
		answered = true
	})
	s.waitFor("the removal", func() bool { return answered })
}

// isolate cuts the named replicas off from the rest, though not from each other.
func (s *script) isolate(a arguments) {
	side := a.words()
	s.rules = append(s.rules,
		rule{filter{from: side}, drop}, rule{filter{to: side}, drop}, rule{filter{from: side, to: side}, pass})
}

func (s *script) countHeld(f filter) (count int) {
	for _, p := range s.held {
		if f.matches(p) {
			count++
		}
	}
	return count
}

// deliverHeld delivers the oldest held message that matches. It is an error if there is none, since
// the script would then have stopped testing what it says. The word "any" delivers all that there are.
func (s *script) deliverHeld(a arguments) {
	f, count := a.filter(), 1
	if slices.Contains(a.words(), "any") {
		count = s.countHeld(f)
	}
	for range count {
		i := slices.IndexFunc(s.held, f.matches)
		if i < 0 {
			panic(fmt.Sprintf("no held message matches %v", f))
		}
		p := s.held[i]
		s.held = slices.Delete(s.held, i, i+1)
		s.deliver(p)
	}
}

// inject delivers a Raft message that no replica sent, in the recipient's term. It has the envelope of
// the sender's latest Raft message, and the fields given as set=(name:value,...).
func (s *script) inject(a arguments) {
	f := a.filter()
	from, to := s.node(f.from[0]), s.node(f.to[0])
	r := new(wire.Raft)
	must(prototext.Unmarshal([]byte(strings.Join(a.option("set"), " ")), r))
	r.Type, r.Term = raftpb.MessageType_value[f.kinds[0]], to.status.Term
	m := new(wire.Message)
	must(m.UnmarshalVTUnsafe(from.lastRaft[to.name]))
	m.Raft = r
	data, err := m.MarshalVT()
	must(err)
	s.deliver(packet{from: from.name, to: to.name, kind: f.kinds[0], data: data})
}

// trickle lets time pass, while each recipient's transport says that a long message from the sender is still arriving.
func (s *script) trickle(a arguments) {
	f := a.filter()
	d, err := time.ParseDuration(a.words()[0])
	must(err)
	s.runUntil(d, func() bool {
		for _, to := range f.to {
			last := new(wire.Message)
			must(last.UnmarshalVTUnsafe(s.node(f.from[0]).lastRaft[to]))
			data, err := (&wire.Message{Boot: last.Boot, Arriving: true}).MarshalVT()
			must(err)
			s.deliver(packet{from: f.from[0], to: to, kind: "arriving", data: data})
		}
		return false
	})
}

func (s *script) moveLeader(a arguments) {
	from, to := s.node(a.option("from")[0]), s.node(a.option("to")[0])
	must(from.replica.MoveLeader(to.id, from.now))
}

func (s *script) runFor(a arguments) {
	d, err := time.ParseDuration(a.words()[0])
	must(err)
	s.runUntil(d, func() bool { return false })
}

func (s *script) waitFor(what string, done func() bool) {
	if s.runUntil(patience, done) {
		return
	}
	for _, n := range s.running() {
		st := n.status
		s.print("%s: term %d, leader %d, applied %d, waiting %q", n.name, st.Term, st.Leader, st.Applied, st.Waiting)
	}
	panic("waited in vain for " + what)
}

// await lets time pass until a message is held or every call is answered, or until
// each named replica serves, leads or votes.
func (s *script) await(a arguments) {
	words := a.words()
	all := func(such func(*node) bool) bool {
		return !slices.ContainsFunc(words[1:], func(name string) bool { return !such(s.node(name)) })
	}
	conditions := map[string]func() bool{
		"held":    func() bool { return s.countHeld(a.filter()) >= a.number("count", 1) },
		"answers": func() bool { return !s.awaitsAnswer(words[1:]) },
		"serving": func() bool { return all(func(n *node) bool { return n.status.Serving }) },
		"leader":  func() bool { return all((*node).leads) },
		"level": func() bool { // they serve, and have applied the same entries
			return all(func(n *node) bool { return n.status.Serving && n.status.Applied == s.node(words[1]).status.Applied })
		},
		"voter": func() bool {
			return all(func(n *node) bool { return slices.Contains(members.Voters(n.roster), n.id) })
		},
	}
	s.waitFor(strings.Join(words, " "), conditions[words[0]])
}

// awaitsAnswer reports whether one of the named replicas, or any if none is named, has a call to answer.
func (s *script) awaitsAnswer(names []string) bool {
	for _, n := range s.running() {
		if s.unanswered[n.replica] > 0 && (len(names) == 0 || slices.Contains(names, n.name)) {
			return true
		}
	}
	return false
}

// elect lets time pass, and loses everybody else's requests for pre-votes, until the named replica leads.
func (s *script) elect(a arguments) {
	winner, before := s.node(a.words()[0]), s.rules
	for _, n := range s.nodes {
		if n != winner {
			s.rules = append(s.rules, rule{filter{from: []string{n.name}, kinds: []string{"MsgPreVote"}}, drop})
		}
	}
	s.waitFor("the election of "+winner.name, winner.leads)
	s.rules = before
}

func (s *script) submit(n *node, op api.Op, request proto.Message, kind store.Kind, done func(service.Answer)) {
	body, err := proto.Marshal(request)
	must(err)
	run := n.replica
	call := &service.Call{Command: &api.Command{Op: op, Body: body}}
	call.Done = func(answer service.Answer) {
		s.unanswered[run]--
		done(answer)
	}
	s.unanswered[run]++
	n.replica.Submit(call, kind, n.now)
	s.settle()
}

// put writes a value to the one key that scripts use. Whenever it is answered, that is printed.
// With times=N it writes so many entries, and prints only the last answer.
func (s *script) put(a arguments) {
	n, value := s.node(a.words()[0]), a.words()[1]
	for left := a.number("times", 1); left > 0; left-- {
		request := &pb.PutRequest{Key: []byte("k"), Value: []byte(value)}
		s.submit(n, api.Op_OP_PUT, request, store.Write, func(answer service.Answer) {
			if left == 1 {
				s.print("%s: put %s: %s", n.name, value, describe(answer, "acknowledged"))
			}
		})
	}
}

// get makes a linearizable read. Whenever it is answered, that is printed.
func (s *script) get(a arguments) {
	n := s.node(a.words()[0])
	s.submit(n, api.Op_OP_RANGE, &pb.RangeRequest{Key: []byte("k")}, store.Read, func(answer service.Answer) {
		s.print("%s: get: %s", n.name, describe(answer, valueIn(answer.Body)))
	})
}

func describe(answer service.Answer, success string) string {
	switch {
	case answer.Err == nil:
		return success
	case answer.Outcome == service.Refused:
		return "refused"
	case answer.Outcome == service.Unknown:
		return "outcome unknown"
	}
	return status.Convert(answer.Err).Message()
}

func valueIn(body []byte) string {
	response := new(pb.RangeResponse)
	must(proto.Unmarshal(body, response))
	if len(response.Kvs) == 0 {
		return "nothing"
	}
	return string(response.Kvs[0].Value)
}

// printApplied looks straight into each store.
func (s *script) printApplied(arguments) {
	body, err := proto.Marshal(&pb.RangeRequest{Key: []byte("k")})
	must(err)
	line := "applied:"
	for _, n := range s.running() {
		result, _ := n.store.Read(api.Op_OP_RANGE, body).Step(1 << 20)
		line += " " + n.name + "=" + valueIn(result.Body)
	}
	s.print("%s", line)
}

func (s *script) printVoters(a arguments) {
	for _, name := range a.words() {
		s.print("%s counts %d voters", name, len(members.Voters(s.node(name).roster)))
	}
}

func (s *script) list(title string, such func(*node) bool) {
	var names []string
	for _, n := range s.running() {
		if such(n) {
			names = append(names, n.name)
		}
	}
	if names == nil {
		names = []string{"none"}
	}
	s.print("%s: %s", title, strings.Join(names, " "))
}
