"""qshard inside other libraries. Each adapter keeps its host's wire and parameter order."""
