package load

import "github.com/quarrystone/steadyhand/internal/harness/checker"

// jobNames is how many names there are for jobs, which the generators of an experiment divide among them.
const jobNames = 1 << 28

// jobKey names this generator's nth job. No name comes twice until its share has run out.
func (g *Generator) jobKey(n uint64) checker.Key {
	share := uint64(jobNames / g.Parts)
	return jobKeys + checker.Key(uint64(g.Part-1)*share+n%share)
}

// stepJobs creates a key with a new name or deletes the oldest such key, as a scheduler does with
// its jobs. Once Scenario.Jobs of them exist, the two take turns.
func (c caller) stepJobs() error {
	step, alive := c.jobSteps.Add(1)-1, uint64(c.Scenario.Jobs)
	if step >= alive && (step-alive)%2 == 1 {
		return c.delete(c.jobKey((step - alive) / 2))
	}
	_, err := c.put(c.jobKey(c.jobsCreated(step)), 0)
	return err
}

// jobsCreated is how many of the first steps are creations.
func (g *Generator) jobsCreated(steps uint64) uint64 {
	first := min(steps, uint64(g.Scenario.Jobs))
	return first + (steps-first+1)/2
}

// jobPages covers the name of every job of this generator's, so that a deletion that was lost shows.
func (g *Generator) jobPages() []page {
	names := min(g.jobsCreated(g.jobSteps.Load()), uint64(jobNames/g.Parts))
	return g.pagesOf(g.jobKey(0), checker.Key(names))
}
