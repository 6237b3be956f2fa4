// Package epoll waits for many sockets on one goroutine. It exists only on Linux.
package epoll
