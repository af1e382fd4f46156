package stripeio

import "os"

// experiment selects a variant of journal/write-path.md: "zero" or "spare".
var experiment = os.Getenv("CPSTORE_EXPERIMENT")
