package login

import "github.com/quarrystone/steadyhand/internal/base/service"

// Queues measures the calls in hand, and those of them that wait for bcrypt.
func (d *Authenticator) Queues() []service.Queue {
	return []service.Queue{
		service.Bytes("logins", d.room.Total(), d.room.Capacity()),
		service.Items("password_checks", d.passwords.waiting.Total(), d.passwords.waiting.Capacity()),
	}
}
