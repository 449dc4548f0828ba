package node

import "github.com/pollard-pay/pollard/internal/platform/eventloop"

// NewLoop returns a loop for a component that runs beside the node and stops with it.
func (n *Node) NewLoop(name string) eventloop.Loop { return n.options.Runtime.NewLoop(name) }
