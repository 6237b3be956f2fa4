package store

import (
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// Quota is the limit on Bytes.
func (s *Store) Quota() int64 { return s.quotaLimit }

// Queues measures what the store keeps under a limit.
func (s *Store) Queues() []service.Queue {
	return []service.Queue{
		service.Bytes(service.AuthSpace, s.auth.Bytes(), auth.MaxBytes),
		service.Bytes("history", s.HistoryBytes(), s.historyLimit).Retaining(),
		service.Bytes("kept_results", s.sessions.keptBytes, maxKeptBytes).Retaining(),
		service.Items("result_stubs", s.sessions.stubs.len, maxStubs).Retaining(),
		service.Items("sessions", s.sessions.table.len, maxSessions).Retaining(),
	}
}
