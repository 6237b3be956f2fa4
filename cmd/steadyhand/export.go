package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/backup/etcdexport"
	"github.com/quarrystone/steadyhand/internal/node"
)

// etcdDefaultQuota is the size of database at which etcd refuses writes, unless it is told otherwise.
const etcdDefaultQuota = 2 << 30

func exportCommand() *cobra.Command {
	var asJSON, keepRevisions bool
	var identity identityFlags
	cmd := &cobra.Command{
		Use:   "export BACKUP FILE",
		Short: "Turn a backup into a snapshot of etcd",
		Long: "Check a backup, and write from it a FILE for `etcdutl snapshot restore`: the keys with their revisions,\n" +
			"leases, users and roles. This takes as much memory as a replica's data.\n\n" +
			"Clients may have seen revisions that the backup lacks, if only because leases expired after it. So without\n" +
			"--keep-revisions the revision jumps over them, and the history is compacted. See docs/backup.md.",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, to := args[0], args[1]
			if _, err := os.Lstat(to); !errors.Is(err, os.ErrNotExist) {
				return errors.Join(fmt.Errorf("%s must be a new file", to), err)
			}
			st, closeStore := node.NewOfflineStore()
			defer closeStore()
			loaded, err := loadBackup(cmd, from, identity, st, func(uint64) error { return nil })
			if err == nil && !keepRevisions {
				err = st.MakeShortJump(time.Now().UnixMicro())
			}
			if err != nil {
				return err
			}
			expected := st.WholeExportBytes()
			bar := newByteBar(cmd.ErrOrStderr(), "writing", expected)
			size, err := etcdexport.Save(cmd.Context(), to, st, func(bytes int64) { bar.set(min(bytes, expected)) })
			bar.Close()
			if err != nil {
				return fmt.Errorf("%s: %w", to, err)
			}
			if size > etcdDefaultQuota/2 {
				cmd.PrintErrf("The database has %d bytes. Start etcd with a --quota-backend-bytes well above that.\n", size)
			}
			return loaded.print(cmd, asJSON, "Wrote "+to+", for `etcdutl snapshot restore`")
		},
	}
	identity.register(cmd)
	cmd.Flags().BoolVar(&keepRevisions, "keep-revisions", false, keepRevisionsHelp)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	return cmd
}
