package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// startS3 runs SeaweedFS on loopback, with the bucket "backups", and points the environment at it.
func startS3(t *testing.T) *daemon {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("it needs SeaweedFS")
	}
	const id, secret = "test-id", "test-secret"
	dir := t.TempDir()
	users := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "List", "Write"]}]}`, id, secret)
	must(t, os.WriteFile(dir+"/users.json", []byte(users), 0o600))
	args := []string{
		"server", "-s3", "-dir=" + dir, "-s3.config=" + dir + "/users.json", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=128", "-volume.max=32", "-volume.minFreeSpace=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	var address string // the last is that of S3
	var held []net.Listener
	for _, flag := range []string{"master.port.grpc", "master.port", "volume.port.grpc", "volume.port", "filer.port.grpc", "filer.port", "s3.port.grpc", "s3.port"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		address, held = l.Addr().String(), append(held, l)
		args = append(args, fmt.Sprintf("-%s=%d", flag, l.Addr().(*net.TCPAddr).Port))
	}
	for _, l := range held {
		l.Close()
	}
	server := startDaemon(t, weed, args...)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL": "http://" + address, "AWS_ACCESS_KEY_ID": id, "AWS_SECRET_ACCESS_KEY": secret} {
		t.Setenv(name, value)
	}
	admin, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(id, secret, "")})
	must(t, err)
	eventually(t, func() error {
		made := admin.MakeBucket(patient(t), "backups", minio.MakeBucketOptions{})
		if _, err := admin.PutObject(patient(t), "backups", "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err != nil {
			return errors.Join(made, err)
		}
		return nil
	})
	return server
}

// newAgeKey returns a public key, and the file that has its private key.
func newAgeKey(t *testing.T) (public, file string) {
	key, err := age.GenerateHybridIdentity()
	must(t, err)
	file = filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(file, []byte(key.String()+"\n"), 0o600))
	return key.Recipient().String(), file
}

func checkBucket(t *testing.T, url string) {
	b, err := bucket.Open(url, os.Getenv)
	must(t, err)
	ctx := patient(t)
	holds := func(name string, want []byte) {
		t.Helper()
		in, size, err := b.Get(ctx, name)
		must(t, err)
		defer in.Close()
		if got, err := io.ReadAll(in); err != nil || !bytes.Equal(got, want) || size != int64(len(want)) {
			t.Errorf("%s has %d bytes of %d, want %d: %v", name, len(got), size, len(want), err)
		}
	}
	lists := func(folder string, want ...bucket.Object) {
		t.Helper()
		if got, err := b.List(ctx, folder); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q has %v, want %v: %v", folder, got, want, err)
		}
	}
	lists("")
	large := bytes.Repeat([]byte("several parts "), 3<<20)
	upload := func(name string, outcome error) error {
		return b.Upload(ctx, name, func(w io.Writer) error { return errors.Join(failure(w.Write(large)), outcome) })
	}
	must(t, b.Put(ctx, "a/put", large))
	holds("a/put", large)
	must(t, b.Put(ctx, "a/put", []byte("short")))
	must(t, upload("a/uploaded", nil))
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF} {
		if err := upload("a/put", cause); !errors.Is(err, cause) {
			t.Errorf("an upload that was cut short by %v returned %v", cause, err)
		}
	}
	holds("a/put", []byte("short"))
	holds("a/uploaded", large)
	lists("", bucket.Object{Name: "a/"})
	for range 2 {
		must(t, b.Delete(ctx, "a/uploaded"))
	}
	lists("a/", bucket.Object{Name: "a/put", Bytes: 5})
	if _, _, err := b.Get(ctx, "a/uploaded"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted object gives %v", err)
	}
}

func TestAFolderIsABucket(t *testing.T) { checkBucket(t, filepath.Join(t.TempDir(), "new")) }

func TestS3(t *testing.T) {
	server := startS3(t)
	c := localtest.Start(t, 3)
	cli := connect(t, c.Endpoints()...)
	must(t, failure(cli.Put(patient(t), "first", "v")))
	public, private := newAgeKey(t)

	t.Run("is a bucket", func(t *testing.T) { checkBucket(t, "s3://backups/bucket") })
	t.Run("takes a backup", func(t *testing.T) {
		const url = "s3://backups/saved/today"
		saved := snapshotJSON(t, "save", url, endpointsFlag(c), "--encrypt-to", public)
		if verified := snapshotJSON(t, "verify", url, "--identity", private); verified != saved {
			t.Errorf("saved %+v, and verified %+v", saved, verified)
		}
		restored := localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", url, "--identity", private} })
		sameKeys(t, "the restored cluster", everythingAt(t, connect(t, restored.Endpoints()...), 0), everythingAt(t, cli, 0))
		mustRefuse(t, "does not exist", "snapshot", "verify", url+"-not")
	})
	t.Run("says what is wrong", func(t *testing.T) {
		mustRefuse(t, "bucket does not exist", "archive", endpointsFlag(c), "--to=s3://no-such-bucket/x")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		mustRefuse(t, "signature", "archive", endpointsFlag(c), "--to=s3://backups/x")
	})
	t.Run("may freeze under an archiver", func(t *testing.T) {
		const url = "s3://backups/archive"
		record := recordChanges(t, cli)
		archiver := startArchiver(t, c, url, "--encrypt-to", public)
		awaitArchived(t, url)
		stop := mixedLoad(t, cli)
		must(t, server.cmd.Process.Signal(syscall.SIGSTOP))
		frozen := revisionNow(t, cli)
		record.await(t, frozen+2000)
		must(t, server.cmd.Process.Signal(syscall.SIGCONT))
		stop()
		if spans := awaitArchived(t, url); len(spans) != 1 {
			t.Errorf("the archive has a gap: %+v", spans)
		}
		archiver.end(syscall.SIGTERM)
		mustSay(t, "backups: 1", "archive", "verify", "--from", url, "--identity", private)
		keys, _ := restoredKeys(t, 1, "--from", url, "--identity", private, fmt.Sprint("--revision=", frozen+1000))
		sameKeys(t, "the restored cluster", keys, record.at(frozen+1000))
	})
}

func TestWhatIsEncryptedNeedsItsKey(t *testing.T) {
	t.Parallel()
	c, url := localtest.Start(t, 1), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	public, private := newAgeKey(t)
	_, other := newAgeKey(t)
	must(t, failure(cli.Put(patient(t), "in a backup", "confidential")))
	archiver := startArchiver(t, c, url, "--encrypt-to", public)
	awaitArchived(t, url)
	must(t, failure(cli.Put(patient(t), "in the log", "confidential")))
	awaitArchived(t, url)
	archiver.end(syscall.SIGTERM)
	piped, _, code := steadyhand(t, "snapshot", "save", "-", endpointsFlag(c), "--encrypt-to", public)
	file := filepath.Join(url, "piped")
	if must(t, os.WriteFile(file, []byte(piped), 0o600)); code != 0 {
		t.Fatalf("exit code %d", code)
	}
	mustNotHold(t, url, "confidential")
	sameKeys(t, "the archive", archivedKeys(t, url, "--identity", private), everythingAt(t, cli, 0))
	mustSay(t, "is sound", "snapshot", "verify", file, "--identity", private)
	for _, command := range [][]string{{"archive", "verify", "--from", url}, {"snapshot", "restore", "--from", url}, {"snapshot", "restore", file}} {
		mustRefuse(t, "it is encrypted: give --identity", command...)
		mustRefuse(t, "cannot be decrypted", append(command, "--identity", other)...)
	}
}
