package main

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const header = "experiment,system,commit,x,offered,goodput,failed,p50,p99,cores,busiest_cores,client_cores,memory_mib"

// A row is one window of one run. X is what its experiment varies.
type row struct {
	experiment, system, commit string
	x                          float64
	window
}

// A window is the lab's report of a stretch of steady load. Times are in ms, and 1e9 means that
// too many commands failed for there to be one.
type window struct {
	Offered      float64 `json:"offered_per_s"`
	Goodput      float64 `json:"goodput_per_s"`
	Failed       float64 `json:"failed"`
	P50          float64 `json:"p50"`
	P99          float64 `json:"p99"`
	Cores        float64 `json:"cores"`
	BusiestCores float64 `json:"busiest_cores"`
	ClientCores  float64 `json:"client_cores"`
	MemoryMiB    float64 `json:"memory_mib"`
}

func (r *row) numbers() []*float64 {
	return []*float64{&r.x, &r.Offered, &r.Goodput, &r.Failed, &r.P50, &r.P99, &r.Cores, &r.BusiestCores, &r.ClientCores, &r.MemoryMiB}
}

func writeRows(out io.Writer, rows []row) error {
	lines := []string{header}
	for _, r := range rows {
		fields := []string{r.experiment, r.system, r.commit}
		for _, n := range r.numbers() {
			fields = append(fields, strconv.FormatFloat(*n, 'f', -1, 64))
		}
		lines = append(lines, strings.Join(fields, ","))
	}
	_, err := fmt.Fprintln(out, strings.Join(lines, "\n"))
	return err
}

// readRows skips lines that do not start with an experiment's name, so a whole log will do.
func readRows(in io.Reader) (rows []row, err error) {
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		fields := strings.Split(strings.TrimSpace(lines.Text()), ",")
		if !slices.Contains(experiments, fields[0]) {
			continue
		}
		var r row
		if len(fields) != 3+len(r.numbers()) {
			return nil, fmt.Errorf("%q does not have the fields %s", lines.Text(), header)
		}
		r.experiment, r.system, r.commit = fields[0], fields[1], fields[2]
		for i, n := range r.numbers() {
			if *n, err = strconv.ParseFloat(fields[3+i], 64); err != nil {
				return nil, fmt.Errorf("%q: %w", lines.Text(), err)
			}
		}
		rows = append(rows, r)
	}
	return rows, lines.Err()
}

// merge lets no line of a plot mix old measurements with new ones.
func merge(saved, fresh []row) []row {
	kept := slices.DeleteFunc(slices.Clone(saved), func(old row) bool {
		return slices.ContainsFunc(fresh, func(r row) bool { return r.experiment == old.experiment && r.system == old.system })
	})
	return append(kept, fresh...)
}
