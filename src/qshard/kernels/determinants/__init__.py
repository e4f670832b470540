"""Gates and operators on a list of determinants that is short enough to stay in the cache."""
