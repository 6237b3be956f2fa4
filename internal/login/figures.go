package login

import "github.com/quarrystone/steadyhand/internal/service"

// Queues measures the calls in hand, and those of them that wait for bcrypt.
func (d *Desk) Queues() []service.Queue {
	return []service.Queue{
		service.Bytes("logins", d.room.Total(), deskBytes),
		service.Items("password_checks", d.passwords.waiting.Total(), maxWaiting),
	}
}
