package rpc

// ReplayHeader says whether an HTTP library may have sent the request before without telling its caller. A load balancer
// sets it to ReplayPossible unless the client has set it.
const (
	ReplayHeader   = "Pollard-Replay"
	ReplayPossible = "possible"
	ReplayNever    = "never"
)
