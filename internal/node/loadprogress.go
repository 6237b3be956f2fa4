package node

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	readingFolder     = "reading the data folder"
	loadProgressEvery = 2 * time.Second
)

// A loadProgress tells an operator how far a start has got, if it takes long.
type loadProgress struct {
	loaded, total int64
	reportedAt    time.Time
	report        func(howFar string)
}

func (p *loadProgress) add(bytes int) {
	p.loaded += int64(bytes)
	if time.Since(p.reportedAt) < loadProgressEvery {
		return
	}
	p.reportedAt = time.Now()
	percent := min(100*p.loaded/max(p.total, 1), 99) // After damage, files are read twice.
	p.report(fmt.Sprintf("%d%% of %s", percent, humanize.Bytes(uint64(p.total))))
}

func (n *node) newLoadProgress(totalBytes int64) *loadProgress {
	return &loadProgress{total: totalBytes, reportedAt: time.Now(), report: func(howFar string) {
		n.log.Info(readingFolder, "done", howFar)
		n.publishIdle(Starting + readingFolder + ", " + howFar)
	}}
}
