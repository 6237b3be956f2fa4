// Package model holds rejoin.pml, a Promela model of elections, rejoining and the return from
// a power cut; forks.pml, one of disks that go back across changes of membership; doubts.pml, one of the evidence
// against such disks; twins.pml, one of two live runs of a member; missed.pml, one of records across an accepted risk; direct.pml, one of
// commits and reads that bypass the leader while members change; swaps.pml, one of standbys taking votes, and of empty replicas
// after a power cut; promotions.pml, one of late reports from a learner that has been promoted; and the tests
// that check them with spin. They need spin and a C compiler.
//
//	go test ./model                          the searches that fit in a minute or two
//	go test ./model -v -deep -timeout 1h     wider bounds too, in about 4 GB
//
// The model is written by hand, so a change to the rules in internal/core/replica must be made
// here as well. journal/rejoin.md gives the rules, the bounds and what is left out.
package model
