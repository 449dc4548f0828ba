package rpc

// ReplayHeader says whether an HTTP library may have sent the request before without telling its caller. Behind a load balancer
// it is ReplayPossible unless the client has set ReplayNever.
const (
	ReplayHeader   = "Pollard-Replay"
	ReplayPossible = "possible"
	ReplayNever    = "never"
)
