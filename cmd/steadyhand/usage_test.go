package main

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// pflag prints the first words in back quotes as the name of a flag's value.
func TestNoFlagsHelpMakesAValueOfACommand(t *testing.T) {
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(f *pflag.Flag) {
			if value, _ := pflag.UnquoteUsage(f); !f.Hidden && (strings.Contains(value, " ") || value != "" && f.Value.Type() == "bool") {
				t.Errorf("%s shows --%s %s", commands[0].CommandPath(), f.Name, value)
			}
		})
	}
}

func TestAReplicaOnPortZeroLogsAndAdvertisesItsPort(t *testing.T) {
	c := localtest.Start(t, 1)
	must(t, c.RestartWith(0, "--listen-client-urls", "http://127.0.0.1:0", "--advertise-client-urls", "http://127.0.0.1:0"))
	var found []string
	eventually(t, func() error {
		if found = regexp.MustCompile(`listen\W+http://[\d.:]+,(http://[\d.:]+)`).FindStringSubmatch(c.Log(0)); found == nil {
			return errors.New("no second port has been logged")
		}
		return nil
	})
	cli := connect(t, found[1])
	eventually(t, func() error {
		list, err := cli.MemberList(patient(t))
		if err != nil {
			return err
		}
		return logged(strings.Join(list.Members[0].ClientURLs, ","), found[1])
	})
}
