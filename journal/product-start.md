# A product as the start, and one spin's terms twice
