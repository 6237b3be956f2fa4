# Catching up: what to send, and how fast
