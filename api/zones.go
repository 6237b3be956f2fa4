package api

import (
	"fmt"
	"regexp"
)

// zoneName takes the names that clouds give their zones, and any value of a Kubernetes label.
var zoneName = regexp.MustCompile(`^[A-Za-z0-9._-]{0,63}$`)

// CheckZone refuses what cannot be the name of a zone. The empty name means no zone.
func CheckZone(zone string) error {
	if !zoneName.MatchString(zone) {
		return fmt.Errorf("%.80q is not the name of a zone, which has up to 63 letters, digits, dots, hyphens and underscores", zone)
	}
	return nil
}
