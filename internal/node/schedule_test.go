package node

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/node/budget"
)

func TestAHungBackupFolderKeepsNoReplicaFromStartingOrStopping(t *testing.T) {
	plan, err := budget.Share(budget.Wishes{Total: budget.Least})
	if err != nil {
		t.Fatal(err)
	}
	log, logged := io.Pipe()
	defer log.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for lines := bufio.NewScanner(log); lines.Scan(); {
			if strings.Contains(lines.Text(), "ready to serve") {
				stop()
			}
		}
	}()
	anywhere, ended := []string{"http://127.0.0.1:0"}, make(chan error, 1)
	cfg := Config{
		Name: "a", DataDir: t.TempDir(), ListenClientURLs: anywhere, ListenPeerURLs: anywhere,
		Budget: plan, Log: slog.New(slog.NewTextHandler(logged, nil)),
		Backups: BackupSchedule{Dir: t.TempDir(), Every: time.Second, Keep: 1, beforeUse: func() { select {} }},
	}
	go func() { ended <- Run(ctx, cfg) }()
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Errorf("the replica hangs; it has served: %v", ctx.Err() != nil)
	}
}

func TestAHungBackupIsReported(t *testing.T) {
	t.Parallel()
	plan, err := budget.Share(budget.Wishes{Total: budget.Least})
	if err != nil {
		t.Fatal(err)
	}
	socket := filepath.Join(t.TempDir(), "s")
	var uses atomic.Int32
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	ended := make(chan error, 1)
	go func() {
		ended <- Run(ctx, Config{
			Name: "a", DataDir: t.TempDir(), ListenClientURLs: []string{"unix://" + socket}, ListenPeerURLs: []string{"http://127.0.0.1:0"},
			Budget: plan, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Backups: BackupSchedule{Dir: t.TempDir(), Every: time.Second, Keep: 1, beforeUse: func() {
				if uses.Add(1) > 2 { // The folder has been prepared, and has one backup.
					select {}
				}
			}},
		})
	}()
	defer func() { stop(); <-ended }()
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }
	client := http.Client{Transport: &http.Transport{DialContext: dial}}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		resp, err := client.Get("http://replica/metrics")
		if err != nil {
			continue
		}
		page, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		if strings.Contains(string(page), "\nsteadyhand_backup_failing 1") && uses.Load() > 2 {
			return
		}
	}
	t.Errorf("no metric reports it, after %d uses of the folder", uses.Load())
}
