// Package wire defines the messages that processes exchange and the network that carries them.
package wire

import "google.golang.org/protobuf/proto"

// Role is the kind of a process, as its certificate states it.
type Role string

// The roles of a cluster's processes.
const (
	RoleOrderer Role = "orderer"
	RoleNode    Role = "node"
	RoleProver  Role = "prover"
)

// MaxMessageBytes limits one encoded message. Larger data is sent in chunks.
const MaxMessageBytes = 64 << 20

// Peer is the authenticated sender of a message.
type Peer struct {
	Name string
	Role Role
}

// Network sends one-way messages to processes by name, the sender's own included. A message may be
// lost, duplicated, delayed or reordered, but never altered. All methods are safe for concurrent
// use and never block. The caller must not modify a message after sending it.
type Network interface {
	// Send is for small messages whose delay matters, such as heartbeats and acknowledgements.
	Send(to string, message proto.Message)
	// SendBulk uses a separate connection, so that large messages do not delay those of Send.
	SendBulk(to string, message proto.Message)
	// GetBulkProgress tells a slow link to the named peer from one that carries no bulk data.
	GetBulkProgress(name string) BulkProgress
	// CountAcknowledgedBytes returns how much of the open connection of Send the named peer's kernel has acknowledged, or 0 if
	// that is unknown. It also grows while the peer's process does not run.
	CountAcknowledgedBytes(name string) uint64
}

// BulkProgress describes about the last second of the bulk connections to and from a peer. Parts of a message count.
type BulkProgress struct {
	// IsSending means that the peer reads what this process sends. It may have either value on an idle connection.
	IsSending bool
	// IsReceiving means that block bodies or other large messages arrive from the peer.
	IsReceiving bool
}

// Handler receives messages on any goroutine and must not block. It reports whether the message
// has a type that it handles.
type Handler func(from Peer, message proto.Message) bool
