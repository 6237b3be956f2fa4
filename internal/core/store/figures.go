package store

import (
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// Quota is the limit on Bytes.
func (s *Store) Quota() int64 { return s.quotaLimit }

// Queues measures what the store keeps under a limit.
func (s *Store) Queues() []service.Queue {
	return append([]service.Queue{
		service.Bytes(service.AuthSpace, s.auth.Bytes(), auth.MaxBytes),
		service.Bytes("history", s.HistoryBytes(), s.historyLimit).Retaining(),
	}, s.sessions.Queues()...)
}
