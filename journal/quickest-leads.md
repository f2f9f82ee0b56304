# The quickest healthy sequencer leads
