// Package wire defines what replicas write in their logs and send to each other.
package wire
