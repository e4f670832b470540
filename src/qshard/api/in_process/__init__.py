"""Training and analysis of small active spaces in the calling process, with no plan or ranks."""
