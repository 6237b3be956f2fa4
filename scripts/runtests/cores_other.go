//go:build !linux

package main

func allowedCores() []string { return nil }
