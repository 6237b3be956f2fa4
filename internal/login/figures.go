package login

import "github.com/quarrystone/steadyhand/internal/service"

// Queues measures the calls in hand, and those of them that wait for bcrypt.
func (d *Desk) Queues() []service.Queue {
	return []service.Queue{
		service.Bytes("logins", d.bytes.Load(), deskBytes),
		service.Items("password_checks", int64(d.passwords.waiting.Load()), maxWaiting),
	}
}
