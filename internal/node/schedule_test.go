package node

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"strings"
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
