package main

import (
	"context"
	"errors"
	"fmt"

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
		if none && len(args) > 0 {
			return errors.New("give a zone or --none, and not both")
		}
		if none || len(args) > 0 {
			if record, err = r.askForSwaps(ctx, &api.SwapRequest{LeaderZone: &append(args, "")[0]}); err != nil {
				return fmt.Errorf("naming the zone: %w", err)
			}
		}
		_, err = fmt.Fprintln(r.out, survey.DescribeLeaderZone(record.GetSettings().GetLeaderZone()))
		return err
	})
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Long = `Show or name the zone that should lead. The lead moves to a voter there once that has been healthy for the delay of
"member swaps". A slow leader is replaced as ever, and the wait doubles whenever the zone soon loses the lead again.`
	cmd.Flags().BoolVar(&none, "none", false, "let any zone lead")
	return cmd
}
