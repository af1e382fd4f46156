package rpc

// IsWritten reports whether Cancel can no longer withdraw the request.
func (p *Pending) IsWritten() bool { return p.frame.isWritten.Load() }
