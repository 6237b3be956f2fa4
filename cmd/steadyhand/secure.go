package main

import (
	"errors"

	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/login"
)

func loginFlags(f *pflag.FlagSet, cfg *login.Config) {
	f.IntVar(&cfg.BcryptCost, "bcrypt-cost", 10, "the cost of hashing a new password, from 4 to 31")
	f.IntVar(&cfg.TokenSeconds, "auth-token-ttl", 300, "how many seconds a token lasts, at least")
}

func checkLoginFlags(cfg login.Config) error {
	const year = 365 * 24 * 60 * 60
	switch {
	case cfg.BcryptCost < 4 || cfg.BcryptCost > 31:
		return errors.New("--bcrypt-cost must be from 4 to 31")
	case cfg.TokenSeconds < 1 || cfg.TokenSeconds > year:
		return errors.New("--auth-token-ttl must be from one second to a year")
	}
	return nil
}
