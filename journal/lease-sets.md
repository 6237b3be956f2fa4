# Renewals as sets, and ticks in true time
