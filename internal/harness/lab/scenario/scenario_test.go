package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestBuiltInScenariosAreValid(t *testing.T) {
	for _, name := range Names() {
		s, err := Find(name)
		if err == nil {
			err = s.Validate()
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBadScenariosAreRefused(t *testing.T) {
	for _, text := range []string{
		`{"rat": 1}`, `{"rate": 0}`, `{"keys": -1}`, `{"zipf": 0.5}`, `{"mix": {"nap": 1}}`, `{"mix": {"lock": 1}}`, `{"mix": {}}`,
		`{"faults": [{"at_s": 1, "for_s": 1, "kind": "fire", "target": "leader"}]}`,
		`{"faults": [{"at_s": 1, "for_s": 1, "kind": "cpu", "target": "leader"}]}`,
		`{"faults": [{"at_s": 99, "for_s": 1, "kind": "kill", "target": "leader"}]}`,
		`{"faults": [{"at_s": 1, "for_s": 1, "kind": "wipe", "target": "leader", "count": 3}]}`,
	} {
		path := filepath.Join(t.TempDir(), "s.json")
		os.WriteFile(path, []byte(text), 0o600)
		if s, err := Find(path); err == nil && s.Validate() == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}

func TestRandomPlansAreRepeatableValidAndComplete(t *testing.T) {
	s, _ := Find("soak")
	for s.Replicas = 1; s.Replicas <= 7; s.Replicas++ {
		for s.Seed = 0; s.Seed < 20; s.Seed++ {
			plan := s.Plan(Kinds)
			if !slices.Equal(plan, s.Plan(Kinds)) {
				t.Fatalf("seed %d gives two plans", s.Seed)
			}
			seen, outages := map[Kind]bool{}, 0
			for _, f := range plan {
				if err := f.validate(s); err != nil {
					t.Fatalf("%d replicas, seed %d: %v: %v", s.Replicas, s.Seed, f, err)
				}
				if seen[f.Kind] = true; f.Size(s.Replicas) > s.Minority() {
					outages++
				}
			}
			if outages == 0 || s.Replicas >= 3 && len(seen) != len(Kinds) {
				t.Fatalf("%d replicas, seed %d: %d majority outages and %d kinds", s.Replicas, s.Seed, outages, len(seen))
			}
		}
	}
	for _, f := range s.Plan([]Kind{Kill}) {
		if f.Kind != Kill {
			t.Fatalf("drew %v, which is not available", f)
		}
	}
}

func TestARampSetsEachWindowsRate(t *testing.T) {
	s := Scenario{Rate: 1000, Window: 5, Ramp: []float64{0.25, 1}}
	for at, want := range map[Seconds]float64{0: 250, 4.9: 250, 5: 1000, 60: 1000} {
		if got := s.RateAt(at.Duration()); got != want {
			t.Errorf("at %v s the rate is %v, want %v", at, got, want)
		}
	}
}
