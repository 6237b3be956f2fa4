# Who leads
