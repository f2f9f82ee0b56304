# A receipt leaves at the commit
