package main

import (
	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/harness/lab"
)

func init() {
	cmd := &cobra.Command{
		Use:   "report PAGE... --output PAGE",
		Short: "Put the runs from several lab run --report pages side by side",
		Args:  cobra.MinimumNArgs(1),
	}
	output := cmd.Flags().StringP("output", "o", "report.html", "the page to write")
	cmd.RunE = func(_ *cobra.Command, pages []string) error {
		var all []*lab.Result
		for _, page := range pages {
			results, err := lab.ReadPage(page)
			if err != nil {
				return err
			}
			all = append(all, results...)
		}
		return lab.WritePage(*output, all...)
	}
	labCommand.AddCommand(cmd)
}
