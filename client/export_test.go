package client

import "github.com/curlew-genomics/cpstore/internal/client/objectio"

// GetObjectClient gives the tests access to the hooks of package objectio.
func (c *Client) GetObjectClient() *objectio.Client { return c.objects }
