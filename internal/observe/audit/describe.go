package audit

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// isAdministrative reports whether a command changes anything but keys and leases.
func isAdministrative(c *api.Command) bool {
	switch c.Op {
	case api.Op_OP_COMPACT, api.Op_OP_QUOTA_SET, api.Op_OP_QUOTA_REMOVE, api.Op_OP_FINALIZE_UPGRADE, api.Op_OP_STANDBY_ADD, api.Op_OP_SWAP,
		api.Op_OP_MEMBER_ADD, api.Op_OP_MEMBER_REMOVE, api.Op_OP_MEMBER_UPDATE, api.Op_OP_MEMBER_PROMOTE, api.Op_OP_SET_ARCHIVED:
		return true
	case api.Op_OP_ALARM:
		return decode[pb.AlarmRequest](c.Body).Action != pb.AlarmRequest_GET
	}
	return auth.Handles(c.Op) && !auth.IsQuery(c.Op)
}

// actionOf names an operation as etcd's methods are named: OP_AUTH_USER_ADD is UserAdd.
func actionOf(op api.Op) string {
	words := strings.Split(op.String(), "_")[1:]
	if len(words) > 2 && words[0] == "AUTH" {
		words = words[1:]
	}
	for i, word := range words {
		words[i] = word[:1] + strings.ToLower(word[1:])
	}
	return cmp.Or(strings.Join(words, ""), "Unknown")
}

// describe returns a line with a command's action. It has the details only of a request that is within the limits, since decoding
// any other could cost far more than refusing it.
func (a *Auditor) describe(c *api.Command) *Line {
	line := &Line{Action: actionOf(c.Op)}
	if c.Op == api.Op_OP_AUTHORIZE {
		line.Action = cmp.Or(escape(service.GuardedAction(c.Body)), line.Action)
	} else if _, err := request.Check(c.Op, c.Body, a.limits); err == nil {
		line.Details = detailsOf(c)
	}
	return line
}

// decode leaves empty what it cannot read. The command then fails, and its line says so.
func decode[M any, P interface {
	*M
	proto.Message
}](body []byte) P {
	message := P(new(M))
	_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, message)
	return message
}

// firstName reads a request's first field, which is a user's or a role's name, and skips any password.
func firstName(body []byte) string { return decode[pb.AuthUserGetRequest](body).Name }

func detailsOf(c *api.Command) Details {
	switch c.Op {
	case api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_DELETE_RANGE, api.Op_OP_TXN:
		key, ranged := request.Subject(c.Op, c.Body)
		if ranged {
			return Details{"from_key": escape(key)}
		}
		return Details{"key": escape(key)}
	case api.Op_OP_LEASE_REVOKE, api.Op_OP_LEASE_TIME_TO_LIVE:
		return Details{"lease": ID(decode[pb.LeaseRevokeRequest](c.Body).ID)}
	case api.Op_OP_COMPACT:
		return Details{"to_revision": fmt.Sprint(decode[pb.CompactionRequest](c.Body).Revision)}
	case api.Op_OP_ALARM:
		r := decode[pb.AlarmRequest](c.Body)
		return Details{"change": r.Action.String(), "alarm": r.Alarm.String(), "member": ID(r.MemberID)}
	case api.Op_OP_QUOTA_SET, api.Op_OP_QUOTA_REMOVE:
		q := decode[api.Quota](c.Body)
		return Details{
			"prefix": escape(q.Prefix), "bytes": ifSet(q.Bytes), "keys": ifSet(q.Keys),
			"user": escape(q.User), "rate": ifSet(q.Rate), "leases": ifSet(q.Leases), "warn_only": ifSet(q.WarnOnly),
		}
	}
	if auth.Handles(c.Op) {
		return authDetails(c)
	}
	return memberDetails(c)
}

func authDetails(c *api.Command) Details {
	switch c.Op {
	case api.Op_OP_AUTH_USER_ADD, api.Op_OP_AUTH_USER_DELETE, api.Op_OP_AUTH_USER_CHANGE_PASSWORD, api.Op_OP_AUTH_USER_GET:
		return Details{"user": escape(firstName(c.Body))}
	case api.Op_OP_AUTH_USER_GRANT_ROLE, api.Op_OP_AUTH_USER_REVOKE_ROLE:
		r := decode[pb.AuthUserGrantRoleRequest](c.Body)
		return Details{"user": escape(r.User), "role": escape(r.Role)}
	case api.Op_OP_AUTH_ROLE_ADD, api.Op_OP_AUTH_ROLE_DELETE, api.Op_OP_AUTH_ROLE_GET:
		return Details{"role": escape(firstName(c.Body))}
	case api.Op_OP_AUTH_ROLE_GRANT_PERMISSION:
		r := decode[pb.AuthRoleGrantPermissionRequest](c.Body)
		return Details{
			"role": escape(r.Name), "permission": r.Perm.GetPermType().String(),
			"key": escape(r.Perm.GetKey()), "range_end": escape(r.Perm.GetRangeEnd()),
		}
	case api.Op_OP_AUTH_ROLE_REVOKE_PERMISSION:
		r := decode[pb.AuthRoleRevokePermissionRequest](c.Body)
		return Details{"role": escape(r.Role), "key": escape(r.Key), "range_end": escape(r.RangeEnd)}
	}
	return nil
}

func memberDetails(c *api.Command) Details {
	switch c.Op {
	case api.Op_OP_MEMBER_ADD, api.Op_OP_STANDBY_ADD:
		r := decode[pb.MemberAddRequest](c.Body)
		return Details{"peer_urls": joinURLs(r.PeerURLs), "learner": ifSet(r.IsLearner)}
	case api.Op_OP_MEMBER_UPDATE:
		r := decode[pb.MemberUpdateRequest](c.Body)
		return Details{"member": ID(r.ID), "peer_urls": joinURLs(r.PeerURLs)}
	case api.Op_OP_MEMBER_REMOVE, api.Op_OP_MEMBER_PROMOTE:
		return Details{"member": ID(decode[pb.MemberRemoveRequest](c.Body).ID)}
	case api.Op_OP_FINALIZE_UPGRADE:
		return Details{"at_least": ifSet(decode[api.FinalizeRequest](c.Body).AtLeast)}
	case api.Op_OP_SET_ARCHIVED:
		return Details{"archived": fmt.Sprint(decode[api.SetArchivedRequest](c.Body).Archived)}
	case api.Op_OP_SWAP:
		r := decode[api.SwapRequest](c.Body)
		details := Details{"from": ID(r.From), "to": ID(r.To), "delay": ifSet(time.Duration(r.DelayMs) * time.Millisecond)}
		if r.Paused != nil {
			details["paused"] = fmt.Sprint(*r.Paused)
		}
		if r.LeaderZone != nil {
			details["leader_zone"] = fmt.Sprintf("%.64q", *r.LeaderZone) // An empty one is a setting too.
		}
		return details
	}
	return nil
}

func ifSet[T comparable](value T) string {
	if value == *new(T) {
		return ""
	}
	return fmt.Sprint(value)
}

// joinURLs keeps only each scheme and host, since the rest of a URL can hold a password.
func joinURLs(urls []string) string {
	var joined []byte
	for _, text := range urls {
		if len(text) > textBytes {
			continue
		}
		if u, err := url.Parse(text); err == nil {
			joined = fmt.Appendf(joined, ",%s://%s", u.Scheme, u.Host)
		}
		if len(joined) > textBytes {
			break
		}
	}
	return escape(strings.TrimPrefix(string(joined), ","))
}
