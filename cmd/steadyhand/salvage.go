package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/salvage"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/node"
)

// salvaged is what the command says of its work.
type salvaged struct {
	backup
	Salvage salvage.Report `json:"salvage"`
}

// salvageCommand calls before, unless it is nil, as each command is about to run.
func salvageCommand(before func(*api.Command)) *cobra.Command {
	var request salvage.Request
	var without []string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "salvage FILE --data-dir FOLDER...",
		Short: "Save a backup from stopped data folders, without the commands that kill the replicas",
		Long: `Read the data folders of a stopped cluster, replay the best log without some commands, and save
the state in FILE, for "snapshot restore". The folders are not changed.

Give the latest folder of every member that you can, and at least of a majority. The later writes
whose results may differ from what their clients were told are listed. See docs/operations.md.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, text := range without {
				place, err := store.ParsePlace(text)
				if err != nil {
					return fmt.Errorf("--without: %w", err)
				}
				request.Without = append(request.Without, place)
			}
			if err := checkSalvagePaths(args[0], request.Folders); err != nil {
				return err
			}
			st := store.New()
			defer st.Close()
			defer node.NameCulprits(st, args[0]+".applying", cmd.ErrOrStderr(), before)()
			report, err := salvage.Run(cmd.Context(), request, st)
			if err != nil {
				return err
			}
			origin := snapshot.Origin{
				ClusterID: report.ClusterID, Member: report.Member, Version: version.String(), Began: time.Now().UTC(),
				Stale: report.Stale, EstimatedBytes: st.ExportBytes(),
			}
			summary, err := snapshot.Save(cmd.Context(), args[0], origin, st)
			if err != nil {
				return err
			}
			return salvaged{backup{Origin: origin, Summary: summary}, report}.print(cmd, asJSON, args[0])
		},
	}
	cmd.Flags().StringArrayVar(&request.Folders, "data-dir", nil, "a stopped member's data folder, or a copy of it; repeat it for each")
	cmd.Flags().StringSliceVar(&without, "without", nil, "the commands to leave out, each as the INDEX:TERM:POSITION that a replica printed")
	cmd.Flags().BoolVar(&request.AllowStale, "allow-stale", false, "go on without a majority's sound folders, and so perhaps without the latest writes")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	return cmd
}

func checkSalvagePaths(file string, folders []string) error {
	if len(folders) == 0 {
		return errors.New("give --data-dir for each member's folder")
	}
	if _, err := os.Lstat(file); err == nil {
		return fmt.Errorf("%s exists already, and may be your only backup: choose another name", file)
	}
	parent, err := os.Stat(filepath.Dir(file))
	if err != nil {
		return err
	}
	for _, folder := range folders {
		if info, err := os.Stat(folder); err == nil && os.SameFile(info, parent) {
			return fmt.Errorf("%s would be inside a data folder: choose another place", file)
		}
	}
	return nil
}

func (s salvaged) print(cmd *cobra.Command, asJSON bool, file string) error {
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(s)
	}
	var text strings.Builder
	for _, flaw := range s.Salvage.Unsound {
		fmt.Fprintln(&text, flaw)
	}
	list := func(title string, writes []salvage.Write) {
		fmt.Fprintf(&text, "%s: %d\n", title, len(writes))
		for _, w := range writes {
			fmt.Fprintf(&text, "  %s, at revision %d, %s\n", strings.Join(append([]string{w.Place, w.Op}, w.Keys...), " "), w.Revision, w.Note)
		}
	}
	list("Commands left out", s.Salvage.LeftOut)
	list("Writes whose results may differ from what their clients were told", s.Salvage.MayDiffer)
	fmt.Fprintf(&text, "Saved %s, from %s", file, s.Salvage.Folder)
	return s.backup.print(cmd, false, text.String())
}
