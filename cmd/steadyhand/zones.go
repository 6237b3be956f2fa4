package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

// A zoneFlag takes only the name of a zone.
type zoneFlag string

func (z *zoneFlag) String() string { return string(*z) }
func (*zoneFlag) Type() string     { return "string" }

func (z *zoneFlag) Set(text string) error {
	*z = zoneFlag(text)
	return api.CheckZone(text)
}

func leaderZoneCommand() *cobra.Command {
	var none bool
	cmd := memberCommand("leader-zone [ZONE]", "Show or name the zone that should lead", 0, func(r *roster, ctx context.Context, args []string) (err error) {
		record := r.standbys.GetSwaps()
		if none || len(args) > 0 {
			if record, err = r.askForSwaps(ctx, &api.SwapRequest{LeaderZone: &append(args, "")[0]}); err != nil {
				return fmt.Errorf("naming the zone: %w", err)
			}
		}
		_, err = fmt.Fprintln(r.out, survey.DescribeLeaderZone(record.GetSettings().GetLeaderZone()))
		return err
	})
	cmd.Args = cobra.MatchAll(cobra.MaximumNArgs(1), func(_ *cobra.Command, args []string) error {
		switch {
		case none && len(args) > 0:
			return errors.New("give a zone or --none, and not both")
		case slices.Contains(args, ""): // A script's empty variable must not pass for --none.
			return errors.New("the zone is empty: to let any zone lead, give --none")
		}
		return nil
	})
	cmd.Long = `Show or name the zone that should lead. Leadership moves to a voter in that zone once the voter has
been healthy for the delay that "member swaps" shows. A slow leader is still replaced by the best replica
in any zone. The wait doubles each time that the zone loses leadership soon after getting it.`
	cmd.Flags().BoolVar(&none, "none", false, "let any zone lead")
	return cmd
}
