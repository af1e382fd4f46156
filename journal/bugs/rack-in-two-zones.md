# Status overstated the survival of a rack that was changing its zone

Found by the tester of zones and settings, a model. It corrected the zone of a rack with four servers, and restarted two of them. `status` said that a rack's loss is survived, and 15 of 80 gets failed without that rack.

**Cause.** `status` concluded from m fragments in each zone that a rack has at most m. `init` refuses a rack in two zones, but a rolling restart passes through that state.

**Fix.** The answer for racks is `no` while one has storage servers in two zones, unless the rack rule alone suffices.

**Test.** `TestRackInTwoZonesIsNotBoundedByTheZoneRule`.
