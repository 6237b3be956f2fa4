package salvage

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// requireListed requires that a key is in only one of the first run and the salvage, and that the list names it.
func (r *firstRun) requireListed(t *testing.T, key string, without store.Place) {
	t.Helper()
	st := store.New()
	defer st.Close()
	defer r.Close()
	report := r.salvage(t, st, without)
	if (get(t, r.Store, key) == nil) == (get(t, st, key) == nil) {
		t.Fatalf("%s does not differ", key)
	}
	if !slices.ContainsFunc(report.mayDiffer, func(w Write) bool { return slices.Contains(w.Keys, strconv.Quote(key)) }) {
		t.Errorf("%s differs, but the list is %v", key, report.mayDiffer)
	}
}

func (r *firstRun) lastPlace() store.Place { return r.places[len(r.places)-1] }

func deletion(from, to string) *api.Command {
	return command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to), PrevKv: true})
}

func putOf(key string, bytes int) *api.Command {
	return command(api.Op_OP_PUT, &pb.PutRequest{Key: []byte(key), Value: make([]byte, bytes)})
}

func TestAWriteThatRanBeforeADeferredOneIsListed(t *testing.T) {
	first := newFirstRun()
	first.maxCost = store.DefaultMaxCost
	first.log(0, putOf("bulk", store.OrdinaryAllowance*3/4), putOf("job", store.OrdinaryAllowance/2))
	first.log(0, deletion("bulk", ""), deletion("job", ""), either("job", 0, "", "claim"))
	first.log(0, deletion("job", ""))
	first.log(0)
	first.requireListed(t, "claim", first.places[2])
}

func TestARefusedWriteIsListedThoughTheRevisionsDoNotShowIt(t *testing.T) {
	for name, rest := range map[string]func(*firstRun){
		"a later one now fails": func(r *firstRun) {
			r.log(0, putOf("refused", 8000), putOf("small", 3000))
			r.log(0)
		},
		"the log ends there": func(r *firstRun) { r.log(0, putOf("refused", 8000)) },
	} {
		t.Run(name, func(t *testing.T) {
			first := newFirstRun()
			first.quotaBytes = 10_000
			first.log(0)
			first.log(0, putOf("bad", 6000))
			rest(first)
			first.requireListed(t, "refused", first.places[0])
		})
	}
}

func by(user string, c *api.Command) *api.Command {
	c.Credential = api.Vouch(user)
	return c
}

// withLock returns a run in which a worker, who may write no other key, holds a lock with lease 1.
func withLock() *firstRun {
	first, noPassword := newFirstRun(), &authpb.UserAddOptions{NoPassword: true}
	for _, name := range []string{"root", "worker"} {
		first.log(0, command(api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: name}),
			command(api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, &pb.AuthRoleGrantPermissionRequest{
				Name: name, Perm: &authpb.Permission{Key: []byte("lock"), PermType: authpb.Permission_READWRITE},
			}),
			command(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: name, Options: noPassword}),
			command(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: name, Role: name}))
	}
	first.log(0, command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 2}), put("lock", 1), command(api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{}))
	return first
}

func TestALockIsListedIfARefusedRevocationNowTakesIt(t *testing.T) {
	first := withLock()
	first.log(0, by("root", put("root's", 1)))
	bad := first.lastPlace()
	first.log(0, by("worker", command(api.Op_OP_LEASE_REVOKE, &pb.LeaseRevokeRequest{ID: 1})))
	first.log(0)
	first.requireListed(t, "lock", bad)
}

func TestALockIsListedIfItsRenewalsAreNowRefused(t *testing.T) {
	first := withLock()
	first.log(0, by("root", put("root's", 1)), by("root", deletion("root's", "")))
	bad := first.lastPlace()
	for range 16 {
		first.log(0, by("worker", service.RenewalOf(1)))
	}
	first.requireListed(t, "lock", bad)
}

func TestAFolderIsOfAnotherHistoryThoughItDoesNotKnowItsLastEntryToBeCommitted(t *testing.T) {
	const laterEpoch = 1 << 41
	for _, forked := range []bool{false, true} {
		var paths []string
		for i := range 2 {
			run := newFirstRun()
			run.log(0, put("shared", 0))
			if i == 0 && !forked {
				run.log(0)
			} else {
				run.log(0, put(fmt.Sprint(i), 0))
			}
			*run.entries[1].Term += uint64(i) * laterEpoch
			paths = append(paths, t.TempDir())
			files, err := vfs.OS(paths[i])
			must(t, err)
			run.save(t, files)
			must(t, files.Close())
			run.Close()
		}
		st := store.New()
		_, err := Run(t.Context(), Request{Folders: paths, AllowStale: true}, st)
		if st.Close(); (err != nil) != forked || forked && !strings.Contains(err.Error(), "different histories") {
			t.Errorf("with a write that the later history lacks: %t; got %v", forked, err)
		}
	}
}
