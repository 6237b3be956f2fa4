package native

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// A relay's connection outlasts its clients, so it says which of their logins nobody waits for. Each is still answered.

// trackLogin needs c.mu, as does forgoLogin.
func (c *conn) trackLogin(login *call) {
	if c.logins == nil {
		c.logins = map[uint64]*call{}
	}
	c.logins[login.id] = login
	login.Unwanted = func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.closed || login.forgone
	}
}

func (c *conn) forgoLogin(id uint64) {
	if login := c.logins[id]; login != nil {
		login.forgone = true
	}
}

// loggedIn takes the response to a login, which entitles the connection to the members before it has made any call. It needs c.mu.
func (c *conn) loggedIn(response []byte) {
	var login pb.AuthenticateResponse
	if proto.Unmarshal(response, &login) == nil {
		c.loginToken = []byte(login.Token)
		c.tellMembers()
	}
}
