"""Protocol messages, which generate-protocol writes."""
