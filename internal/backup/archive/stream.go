package archive

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/steadyhand/api"
)

// This file connects to one replica, and reads its log.

// connect returns a client of one endpoint, which calls heard whenever bytes come from it.
func (a *Archiver) connect(ctx context.Context, endpoint string, heard func()) (*clientv3.Client, error) {
	cfg, retries := a.Cluster(), backoff.DefaultConfig
	retries.MaxDelay = retryEvery
	h := handshaker{insecure.NewCredentials(), heard, nil}
	if scheme, _, _ := strings.Cut(endpoint, "://"); scheme == "https" || scheme == "unixs" || scheme != "http" && cfg.TLS != nil {
		h.TransportCredentials, h.config = credentials.NewTLS(cfg.TLS), func() *tls.Config { return a.Cluster().TLS }
	}
	cfg.Context, cfg.Endpoints = ctx, []string{endpoint}
	cfg.DialOptions = append(slices.Clip(cfg.DialOptions),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retries, MinConnectTimeout: cfg.DialTimeout}), grpc.WithTransportCredentials(h))
	return clientv3.New(cfg)
}

// A handshaker gives each new connection the present certificates, and watches its bytes.
type handshaker struct {
	credentials.TransportCredentials
	heard  func()
	config func() *tls.Config // nil without TLS
}

func (h handshaker) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	present := h.TransportCredentials
	if h.config != nil {
		present = credentials.NewTLS(h.config())
	}
	return present.ClientHandshake(ctx, authority, watchedConn{conn, h.heard})
}

func (h handshaker) Clone() credentials.TransportCredentials { return h }

type watchedConn struct {
	net.Conn
	heard func()
}

func (c watchedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n > 0 {
		c.heard()
	}
	return n, err
}

// stream passes take the pieces of the replica's log, until either fails. Take may be as slow as it likes.
// The stream has a connection to itself, so any byte on that is progress, however long a whole piece takes.
func (r *replica) stream(ctx context.Context, req *api.LogRequest, take func(*api.LogPiece) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := r.archiver.Cluster().DialTimeout
	var taking atomic.Bool
	silence := time.AfterFunc(timeout, func() {
		if !taking.Load() {
			cancel(fmt.Errorf("nothing came for %v", timeout))
		}
	})
	defer silence.Stop()
	client, err := r.archiver.connect(ctx, r.endpoint, func() { silence.Reset(timeout) })
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer client.Close()
	stream, err := client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, api.ArchiveLog, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err == nil {
		_ = stream.SendMsg(req) // RecvMsg says why it failed.
		err = stream.CloseSend()
	}
	for err == nil {
		piece := new(api.LogPiece)
		if err = stream.RecvMsg(piece); err == nil && piece.AuthEnabled && r.archiver.RefusesAuth {
			err = errNeedsEncryption
		} else if err == nil {
			taking.Store(true)
			capTimes(piece, time.Now())
			err = take(piece)
			silence.Reset(timeout)
			taking.Store(false)
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// capTimes brings a piece's times back to that of its arrival. An archive's time never falls, so a clock that
// was ahead for a moment would otherwise give its time to all that follows.
func capTimes(piece *api.LogPiece, arrived time.Time) {
	limit := arrived.UnixMicro()
	piece.CurrentUnixMicros = min(piece.CurrentUnixMicros, limit)
	if piece.After != nil {
		piece.After.UnixMicros = min(piece.After.UnixMicros, limit)
	}
	for _, e := range piece.Entries {
		e.Position.UnixMicros = min(e.Position.UnixMicros, limit)
	}
}

// A logEnd is whose log a replica has, and where that ends now.
type logEnd struct {
	source  *api.LogSource
	at      Position
	lineage []byte
}

func (r *replica) head(ctx context.Context) (end logEnd, _ error) {
	enough := errors.New("enough")
	err := r.stream(ctx, new(api.LogRequest), func(piece *api.LogPiece) error {
		end = logEnd{piece.Source, positionOf(piece.After).seenAt(time.UnixMicro(piece.CurrentUnixMicros)), piece.Lineage}
		return enough
	})
	if !errors.Is(err, enough) {
		return logEnd{}, fmt.Errorf("%s: %w", r.endpoint, err)
	}
	return end, nil
}
