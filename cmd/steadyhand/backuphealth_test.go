package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func pageHas(url, want string) error {
	resp, err := http.Get(url)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	if err == nil && !strings.Contains(string(page), want) {
		err = fmt.Errorf("%s lacks %q", url, want)
	}
	return err
}

func TestStatusAndMetricsSayThatScheduledBackupsFail(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backups")
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true, Flags: []string{"--backup-dir", dir, "--backup-interval=1s"}})
	await := func(wantCode int, wantText, wantMetric string) {
		t.Helper()
		eventually(t, func() error {
			if out, _, code := steadyhand(t, "status", endpointsFlag(c)); code != wantCode || !strings.Contains(out, wantText) {
				return fmt.Errorf("status exits with %d, and says:\n%s", code, out)
			}
			return pageHas(c.MetricsURL(0)+"/metrics", "\n"+wantMetric)
		})
	}
	await(0, "healthy", "steadyhand_backup_last_success_timestamp_seconds 1.")
	eventually(t, func() error { // The replica makes a missing folder again.
		_ = os.RemoveAll(dir)
		return os.WriteFile(dir, nil, 0o600)
	})
	await(1, "scheduled backups are failing", "steadyhand_backup_failing 1")
	eventually(t, func() error { return pageHas(c.MetricsURL(0)+"/console.json", "scheduled backups are failing") })
	must(t, c.Roll(patient(t), 0))
	await(1, "scheduled backups are failing", "steadyhand_backup_failing 1")
	must(t, os.Remove(dir))
	await(0, "healthy", "steadyhand_backup_failing 0")
}

func TestAReplicaMakesUpTheBackupThatItMissed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := localtest.Start(t, 1, "--backup-dir", dir, "--backup-interval=1s", "--backup-keep=1")
	awaitNewBackup := func(old string) (files []string) {
		eventually(t, func() error {
			if files, _ = filepath.Glob(filepath.Join(dir, "*.snapshot")); len(files) != 1 || files[0] == old {
				return fmt.Errorf("the backups are %q", files)
			}
			return nil
		})
		return files
	}
	awaitNewBackup("")
	c.Kill(0)
	files, _ := filepath.Glob(filepath.Join(dir, "*.snapshot"))
	parts := strings.Split(filepath.Base(files[0]), "-") // NAME-CLUSTER-TIME-HISTORY
	parts[2] = "20200101T000000Z"
	old := filepath.Join(dir, strings.Join(parts, "-"))
	must(t, os.Rename(files[0], old))
	for _, file := range files[1:] {
		must(t, os.Remove(file))
	}
	must(t, c.RestartWith(0, "--backup-interval=8760h"))
	awaitNewBackup(old)
}

// Otherwise a replica that is down at each turn, or dies in each backup, would have none and look healthy for ever.
func TestARestartedReplicaThatHasNoBackupSavesOneAtOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := localtest.Start(t, 1, "--backup-dir", dir, "--backup-interval=8760h")
	c.Kill(0)
	must(t, c.Restart(0))
	eventually(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(dir, "*.snapshot")); len(files) == 0 {
			return errors.New("there is no backup")
		}
		return nil
	})
}

func TestAURLIsRefusedWhereverABackupsPathIsExpected(t *testing.T) {
	t.Parallel()
	const url = "gs://bucket/backups"
	folder := filepath.Join(t.TempDir(), "data")
	for _, args := range [][]string{
		{"serve", "--backup-dir", url, "--data-dir", folder, "--listen-client-urls=http://127.0.0.1:0", "--listen-peer-urls=http://127.0.0.1:0"},
		{"snapshot", "save", url, "--endpoints=127.0.0.1:0"},
		{"snapshot", "verify", url},
		{"snapshot", "restore", url, "--data-dir", folder},
		{"snapshot", "import", url, "--data-dir", folder},
		{"snapshot", "export", url, "file"},
		{"snapshot", "export", "file", url},
		{"snapshot", "salvage", url, "--data-dir", folder},
	} {
		mustRefuse(t, "gs://... is a URL", args...)
		want := "s3://... is a URL"
		if args[2] == url && slices.Contains([]string{"save", "verify", "restore", "export"}, args[1]) {
			want = "set AWS_ENDPOINT_URL"
		}
		args[slices.Index(args, url)] = "s3://bucket/backups"
		mustRefuse(t, want, args...)
	}
	if _, err := os.Stat(folder); err == nil {
		t.Error("a refused command made the data folder")
	}
	mustRefuse(t, "no such file", "snapshot", "verify", "backup-at-12:00")
}
