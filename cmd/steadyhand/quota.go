package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/node/budget"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

func init() { root.AddCommand(quotaCommand()) }

func quotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota",
		Short: "Limit what a prefix may hold, and what a user may do",
		Long: `Limit what a prefix may hold, and what a user may do. With authentication on, this needs the root role.
"steadyhand top --prefixes" shows what fills the store, with or without quotas.`,
	}
	cmd.AddCommand(quotaSetCommand(), quotaRemoveCommand(), quotaListCommand())
	return cmd
}

func quotaSetCommand() *cobra.Command {
	var quota api.Quota
	cmd := quotaChangeCommand("set", &quota, func(ctx context.Context, cli *clientv3.Client, out io.Writer) error {
		if err := client.SetQuota(ctx, cli, &quota); err != nil {
			return err
		}
		list, err := client.Quotas(ctx, cli)
		if err != nil {
			return fmt.Errorf("the quota is set, but its usage could not be read: %w", err)
		}
		list.Quotas = slices.DeleteFunc(list.Quotas, func(u *api.QuotaUsage) bool {
			return !bytes.Equal(u.Quota.GetPrefix(), quota.Prefix) || !bytes.Equal(u.Quota.GetUser(), quota.User)
		})
		return top.SummarizeQuotas(list).WriteText(out)
	})
	cmd.Short = "Give a prefix or a user a quota, in place of any that it has"
	cmd.Example = `  steadyhand quota set /team-a/ --bytes 1GiB --keys 100000
  steadyhand quota set --user root:PASSWORD --user team-a --rate 500 --leases 1000`
	f := cmd.Flags()
	f.Var((*budget.Bytes)(&quota.Bytes), "bytes", "the most that the prefix's keys and current values may take")
	f.Int64Var(&quota.Keys, "keys", 0, "the most keys that the prefix may have")
	f.Int64Var(&quota.Rate, "rate", 0, "the most calls a second that the user may make, at all replicas together")
	f.Int64Var(&quota.Leases, "leases", 0, "the most leases that the user may hold")
	f.BoolVar(&quota.WarnOnly, "warn-only", false, "report the usage, and refuse nothing")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		for name, limit := range map[string]int64{"bytes": quota.Bytes, "keys": quota.Keys, "rate": quota.Rate, "leases": quota.Leases} {
			if f.Changed(name) && limit <= 0 {
				return fmt.Errorf("--%s must be positive: leave it out for no limit", name)
			}
		}
		return nil
	}
	return cmd
}

func quotaRemoveCommand() *cobra.Command {
	var quota api.Quota
	cmd := quotaChangeCommand("remove", &quota, func(ctx context.Context, cli *clientv3.Client, out io.Writer) error {
		if err := client.RemoveQuota(ctx, cli, &quota); err != nil {
			return err
		}
		_, err := fmt.Fprintln(out, "The quota is removed.")
		return err
	})
	cmd.Short = "Remove the quota of a prefix or a user"
	return cmd
}

func quotaListCommand() *cobra.Command {
	var target clusterFlags
	var display displayFlags
	cmd := &cobra.Command{
		Use: "list", Short: "Show every quota, and how much of it is used", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := target.check(); err != nil {
				return err
			}
			return display.run(cmd, func(ctx context.Context, out io.Writer) (bool, error) {
				return true, target.callAsRoot(ctx, func(ctx context.Context, cli *clientv3.Client) error {
					list, err := client.Quotas(ctx, cli)
					if err != nil {
						return err
					}
					return display.write(out, top.SummarizeQuotas(list))
				})
			}, nil)
		},
	}
	target.register(cmd, 10*time.Second)
	display.register(cmd, time.Second)
	return cmd
}

// quotaChangeCommand returns a command that puts its prefix or user in quota, and then makes a change.
func quotaChangeCommand(verb string, quota *api.Quota, change func(context.Context, *clientv3.Client, io.Writer) error) *cobra.Command {
	var target clusterFlags
	var users []string
	cmd := &cobra.Command{
		Use: verb + " {PREFIX | --user NAME}", Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			logins, err := nameQuota(quota, args, users)
			for _, login := range logins {
				err = cmp.Or(err, target.flags.Set("user", login))
			}
			if err = cmp.Or(err, target.check()); err != nil {
				return err
			}
			return target.callAsRoot(cmd.Context(), func(ctx context.Context, cli *clientv3.Client) error {
				return change(ctx, cli, cmd.OutOrStdout())
			})
		},
	}
	// This comes first, and so hides the flag of the same name by which other commands log in.
	cmd.Flags().StringArrayVar(&users, "user", nil,
		"without a PREFIX, the user whose quota it is. To log in, give it first with root's NAME:PASSWORD, or set ETCDCTL_USER")
	target.register(cmd, 10*time.Second)
	return cmd
}

// nameQuota takes the quota's prefix from the arguments, or else its user from the values of --user. It returns the values that are left.
func nameQuota(quota *api.Quota, args, users []string) (logins []string, err error) {
	switch {
	case len(args) == 0 && len(users) == 0, len(args)+len(users) > 2:
		return nil, errors.New("name one PREFIX, or one --user")
	case len(args) == 1:
		quota.Prefix = []byte(args[0])
		return users, nil
	case len(users) == 2 && !strings.Contains(users[0], ":") && strings.Contains(users[1], ":"):
		quota.User = []byte(users[0]) // Only the second has a password.
		return users[1:], nil
	}
	quota.User = []byte(users[len(users)-1])
	return users[:len(users)-1], nil
}
