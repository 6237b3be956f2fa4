package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func parse(t *testing.T, text string) []row {
	t.Helper()
	rows, err := readRows(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestMergingReplacesOneLineOfAPlot(t *testing.T) {
	const (
		etcd  = "load,etcd,3.7.4,20000,20000,0,9,1000000000,1000000000,9,2,3,900\n"
		old   = "load,steadyhand,old,10000,10000,10000,0,3,5,4,1,2,800\n"
		fresh = "load,steadyhand,new,5000,5000,5000,0,3,4.5,4,1,2,800\n"
	)
	rows := merge(parse(t, old+etcd), parse(t, "# progress\n"+header+"\n"+fresh))
	var got strings.Builder
	if err := writeRows(&got, rows); err != nil || got.String() != header+"\n"+etcd+fresh {
		t.Errorf("got %v:\n%s", err, &got)
	}
	folder := t.TempDir()
	if err := draw(rows, folder); err != nil {
		t.Fatal(err)
	}
	if svg, _ := os.ReadFile(filepath.Join(folder, "load.svg")); !strings.Contains(string(svg), "steadyhand new") {
		t.Error("the plot does not name the commit that was measured")
	}
}

func TestACutRowIsRefused(t *testing.T) {
	if _, err := readRows(strings.NewReader("load,etcd,3.7.4,20000\n")); err == nil {
		t.Error("it was accepted")
	}
}
