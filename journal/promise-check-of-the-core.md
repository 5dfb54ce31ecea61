# The promises, checked after the merge of the core
