package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"
)

// checkArguments sets how the commands under parent answer wrong arguments. A group such as "member" refuses
// an unknown subcommand, where cobra would print its help and succeed. Any other command adds its usage.
func checkArguments(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		checkArguments(cmd)
		if !cmd.Runnable() {
			cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		} else if check := cmd.Args; check != nil {
			cmd.Args = func(cmd *cobra.Command, args []string) error {
				if err := check(cmd, args); err != nil {
					return fmt.Errorf("%w\nUsage: %s", err, cmd.UseLine())
				}
				return nil
			}
		}
	}
}

// forOperator returns an error's text, with only the message of each gRPC status that the error wraps.
func forOperator(err error) string { return withoutCodes(err.Error(), err) }

func withoutCodes(text string, err error) string {
	switch err := err.(type) { //nolint:errorlint // This visits every wrapped error, where errors.As would stop at the first.
	case interface{ Unwrap() error }:
		return withoutCodes(text, err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, joined := range err.Unwrap() {
			text = withoutCodes(text, joined)
		}
	case interface{ GRPCStatus() *status.Status }:
		s := err.GRPCStatus()
		return strings.Replace(text, s.String(), strings.TrimPrefix(s.Message(), "steadyhand: "), 1)
	}
	return text
}
