package store

import "github.com/quarrystone/steadyhand/internal/base/service"

// Queues measures what the store keeps under a limit.
func (s *Store) Queues() []service.Queue {
	return []service.Queue{
		service.Bytes("keys_and_values", s.liveBytes, s.quotaLimit),
		service.Bytes("history", s.HistoryBytes(), s.historyLimit).Retaining(),
		service.Bytes("kept_results", s.sessions.keptBytes, maxKeptBytes).Retaining(),
		service.Items("result_stubs", s.sessions.stubs.len, maxStubs).Retaining(),
		service.Items("sessions", s.sessions.table.len, maxSessions).Retaining(),
	}
}
