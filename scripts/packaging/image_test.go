//go:build packaging

// Package packaging tests the image and what is in the repository's packaging folder. scripts/check-packaging runs it.
package packaging

import (
	"debug/elf"
	"encoding/json"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

var imageFile = flag.String("image", "", "the image that scripts/release made")

func TestMain(m *testing.M) {
	if os.Getpid() != 1 {
		log.Fatal("These tests change mounts and networks. Run scripts/check-packaging, which gives them their own.")
	}
	// ip and runc keep their state here.
	if err := syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// An image is unpacked, with the process that its configuration asks for.
type image struct {
	rootfs  string
	Process struct {
		User      struct{ UID, GID int }
		Args, Env []string
		Cwd       string
	}
	spec []byte // the whole of runc's configuration
}

func unpack(t *testing.T, arch string) image {
	layout, bundle := t.TempDir()+":image", filepath.Join(t.TempDir(), "bundle")
	run(t, "skopeo", "--override-arch", arch, "copy", "oci-archive:"+*imageFile, "oci:"+layout)
	run(t, "umoci", "unpack", "--image", layout, bundle)
	img := image{rootfs: filepath.Join(bundle, "rootfs"), spec: read(t, filepath.Join(bundle, "config.json"))}
	must(t, json.Unmarshal(img.spec, &img))
	return img
}

func TestTheImageHasEachArchitectureAndIsNotRoot(t *testing.T) {
	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		img := unpack(t, arch)
		program, err := elf.Open(filepath.Join(img.rootfs, img.Process.Args[0]))
		must(t, err)
		if program.Machine != machine {
			t.Errorf("%s has a program for %v", arch, program.Machine)
		}
		must(t, program.Close())
		if user := img.Process.User; user.UID == 0 || user.GID == 0 {
			t.Errorf("%s runs as %+v", arch, user)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, file string) []byte {
	t.Helper()
	contents, err := os.ReadFile(file)
	must(t, err)
	return contents
}

// run returns the standard output of a command that must succeed.
func run(t *testing.T, name string, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.Command(name, args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd, err, out, &complaints)
	}
	return string(out)
}

func eventually(t *testing.T, what string, try func() error) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatalf("%s: %v", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
