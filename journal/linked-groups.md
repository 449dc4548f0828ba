# Linked groups across shards
