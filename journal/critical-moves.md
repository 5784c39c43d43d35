# The moves that end a drain
