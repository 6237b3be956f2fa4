package main

import (
	"context"
	"fmt"

	"github.com/quarrystone/steadyhand/internal/node"
)

func init() {
	cmd := serveCommand(initFolder)
	cmd.Use = "init"
	cmd.Short = "Prepare the data folder of a new cluster's founder, once"
	cmd.Long = "Prepare the data folder of a new cluster's founder. It takes serve's flags, variables and file.\n" +
		"Each of one or two founders needs it, if it has a peer address beyond loopback. Any other founder may use it.\n\n" +
		"Run it once, as the user that runs serve, and never from a script that runs at every start:\n" +
		"after the loss of the disk, that would found a second cluster."
	root.AddCommand(cmd)
}

func initFolder(_ context.Context, cfg node.Config) error {
	clusterID, err := node.Init(cfg)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(root.OutOrStdout(), "Prepared %s for %s, a founder of cluster %x. Run `steadyhand serve` with the same flags.\n",
		cfg.DataDir, cfg.Name, clusterID)
	return err
}
