package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

func init() {
	root.Version = version.String()
	if filepath.Base(os.Args[0]) == "etcd" {
		// Scripts written for etcd choose their flags by this line.
		root.SetVersionTemplate("etcd Version: " + etcdapi.Version + "\nsteadyhand version {{.Version}}\n")
	}
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Show this build, and the formats that it stores and sends",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), `steadyhand %s (%s, %s/%s)
etcd API         %s
data folder      %d (reads %d to %d; log %d, checkpoint %d, state %d)
backup           %d
archive          %d
peer protocol    %d
client protocol  %s
cluster versions %d to %d
`, version.String(), runtime.Version(), runtime.GOOS, runtime.GOARCH, etcdapi.Version,
				version.Folder, version.OldestFolder, version.Folder, version.Log, version.Checkpoint, version.State,
				version.Backup, version.Archive, version.Peer, api.Preface[len(api.Preface)-1:], version.Oldest, version.Newest)
			return err
		},
	})
}
