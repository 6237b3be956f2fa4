package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func swapCommand() *cobra.Command {
	cmd := memberCommand("swap VOTER [STANDBY]", "Give a voter's vote to a standby, and make it a standby", 0, (*roster).swap)
	cmd.Args = cobra.RangeArgs(1, 2)
	cmd.Long = `Give a voter's vote to a standby, or to the one that the leader chooses, and make the voter a standby.
A leader first hands over. This works while swaps are paused, and despite their hourly limit.`
	return cmd
}

func (r *roster) swap(ctx context.Context, args []string) error {
	var ids [2]uint64
	for i, word := range args {
		m, err := r.find(word)
		if err != nil {
			return err
		}
		ids[i] = m.ID
	}
	record, err := r.askForSwaps(ctx, &api.SwapRequest{From: ids[0], To: ids[1]})
	if err != nil {
		return fmt.Errorf("swapping %s: %w", args[0], err)
	}
	swap := record.Recent[len(record.Recent)-1]
	isIt := func(s *api.Swap) bool {
		return s.BeganUnixMs == swap.BeganUnixMs && s.From == swap.From && s.To == swap.To
	}
	for swap.State == api.SwapState_SWAP_STATE_UNDER_WAY {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(promotionPoll):
		}
		if err := r.read(ctx); err != nil {
			return fmt.Errorf("the swap has begun, and the cluster will finish or abandon it: %w", err)
		}
		recent := r.standbys.GetSwaps().GetRecent()
		i := slices.IndexFunc(recent, isIt)
		if i < 0 {
			return errors.New("the swap has ended, but too many have followed it to tell how: see `steadyhand member list`")
		}
		swap = recent[i]
	}
	if swap.State == api.SwapState_SWAP_STATE_ABANDONED {
		return errors.New(members.DescribeSwap(swap))
	}
	_, err = fmt.Fprintf(r.out, "%s now votes, and %s is a standby.\n", swap.ToName, swap.FromName)
	return err
}

func (r *roster) askForSwaps(ctx context.Context, request *api.SwapRequest) (*api.Swaps, error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	return client.Swap(ctx, r.cli, request)
}

func swapsCommand() *cobra.Command {
	var pause, resume bool
	var delay time.Duration
	var cmd *cobra.Command
	cmd = memberCommand("swaps", "Show the recent swaps, or change when standbys take votes", 0, func(r *roster, ctx context.Context, _ []string) (err error) {
		request, record := new(api.SwapRequest), r.standbys.GetSwaps()
		if pause || resume {
			request.Paused = &pause
		}
		if cmd.Flags().Changed("delay") {
			request.DelayMs = max(delay.Milliseconds(), 1) // Zero would mean no change, and must be refused as too short.
		}
		if request.Paused != nil || request.DelayMs != 0 {
			if record, err = r.askForSwaps(ctx, request); err != nil {
				return fmt.Errorf("changing the settings: %w", err)
			}
		}
		_, err = fmt.Fprint(r.out, survey.SwapsOf(record))
		return err
	})
	cmd.Flags().BoolVar(&pause, "pause", false, "begin no swap unless an operator asks")
	cmd.Flags().BoolVar(&resume, "resume", false, "undo --pause")
	cmd.Flags().DurationVar(&delay, "delay", 0, "how long a voter must have been slow or silent, which is at first "+members.DefaultSwapDelay.String())
	cmd.MarkFlagsMutuallyExclusive("pause", "resume")
	return cmd
}
