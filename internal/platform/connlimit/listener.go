package connlimit

import "net"

type listener struct {
	net.Listener
	limiter *Limiter
}

// NewListener returns a listener whose connections a Limiter bounds.
func NewListener(inner net.Listener, options Options) net.Listener {
	return &listener{Listener: inner, limiter: NewLimiter(options)}
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		isOpen := true
		slot := l.limiter.Add(socket.RemoteAddr(), func() {
			_ = socket.Close()
			isOpen = false
		})
		l.limiter.CloseExcess()
		if isOpen {
			return &connection{Conn: socket, slot: slot}, nil
		}
	}
}

type connection struct {
	net.Conn
	slot *Slot
}

func (c *connection) Close() error {
	c.slot.Remove()
	return c.Conn.Close()
}

// MarkAuthenticated is Slot.MarkAuthenticated for a connection of NewListener.
func MarkAuthenticated(accepted net.Conn) { accepted.(*connection).slot.MarkAuthenticated() }
