package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestAMistypedSubcommandFails(t *testing.T) {
	groups := 0
	for _, cmd := range root.Commands() {
		if cmd.HasSubCommands() {
			groups++
			mustRefuse(t, `unknown command "lst"`, cmd.Name(), "lst")
		}
	}
	if groups == 0 {
		t.Error("no command has subcommands")
	}
	if stdout, stderr, code := steadyhand(t, "member"); code != 0 || !strings.Contains(stdout, "Available Commands") {
		t.Errorf("a group by itself gave exit code %d, and not its help:\n%s%s", code, stdout, stderr)
	}
}

func TestMissingArgumentsAreNamed(t *testing.T) {
	mustRefuse(t, "Usage: steadyhand member replace MEMBER NAME", "member", "replace", "a")
	mustRefuse(t, "Usage: steadyhand snapshot save FILE", "snapshot", "save")
}

// The command is refused before it connects, so this needs no cluster.
func TestAnEmptyArgumentDoesNotClearTheLeadersZone(t *testing.T) {
	mustRefuse(t, "the zone is empty", "member", "leader-zone", "", "--endpoints=unix://"+t.TempDir()+"/none")
}

func TestAnOperatorReadsOnlyTheServersMessages(t *testing.T) {
	refusal := status.Error(codes.FailedPrecondition, "steadyhand: no such zone")
	for want, err := range map[string]error{
		"naming the zone: no such zone":           fmt.Errorf("naming the zone: %w", refusal),
		"a: no such zone\nb: down":                errors.Join(fmt.Errorf("a: %w", refusal), fmt.Errorf("b: %w", status.Error(codes.Unavailable, "down"))),
		`the key "rpc error: code = OK desc = x"`: errors.New(`the key "rpc error: code = OK desc = x"`),
	} {
		if got := forOperator(err); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
